package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDemoVerifiesAfterKillsAndRemovesItsData(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	t.Setenv(caFileVariable, filepath.Join(temporaryDirectory, "missing.crt"))
	t.Setenv(tokenVariable, "token of another cluster")
	result := runCommand(t, "demo", "--duration", "4s", "--rate", "50").requireExitCode(t, exitSuccess)
	for _, expected := range []string{"console at http://127.0.0.1:", "kill -9 worker-1", "kill -9 store-2"} {
		require.Contains(t, result.stderr, expected)
	}
	for _, expected := range []string{"all four views equal a recomputation", "$ cutwater inlinks http", "external_inlinks"} {
		require.Contains(t, result.stdout, expected)
	}
	require.NotContains(t, result.stdout+result.stderr, "\x1b")
	require.Empty(t, readDirectory(t, temporaryDirectory))
}
