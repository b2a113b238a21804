package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchChecksOutputBeforeTheRun(t *testing.T) {
	t.Parallel()
	outputDirectory := t.TempDir()
	for _, path := range []string{outputDirectory, filepath.Join(outputDirectory, "missing", "result.json")} {
		require.Contains(t, runCommand(t, "bench", "unknown", "--output", path).requireExitCode(t, exitUsage).stderr, "--output: open "+path)
	}
	existingPath := writeInputFile(t, "result.json", "earlier result")
	for _, path := range []string{existingPath, filepath.Join(outputDirectory, "result.json")} {
		require.Contains(t, runCommand(t, "bench", "unknown", "--output", path).requireExitCode(t, exitUsage).stderr, "unknown scenario")
	}
	require.Empty(t, readDirectory(t, outputDirectory))
	content, err := os.ReadFile(existingPath)
	require.NoError(t, err)
	require.Equal(t, "earlier result", string(content))
}
