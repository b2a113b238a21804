package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// v0.4.0 reads backup format versions up to 4.
func TestBackupFormatVersionChangesAtFinalize(t *testing.T) {
	t.Parallel()
	gateway, finalizeUpgrade := startVersion7Index(t)
	requireFormatVersion := func(directory, expectedVersion string) {
		manifest, err := os.ReadFile(filepath.Join(directory, "manifest.json"))
		require.NoError(t, err)
		require.Contains(t, string(manifest), `"format_version": `+expectedVersion+",")
	}
	base, increment, mergedBase, mergedIncrement := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	gateway.writeBackupTo(t, base, "--retain-changes", "1h")
	requireFormatVersion(base, "4")
	finalizeUpgrade()
	gateway.writeBackupTo(t, increment, "--base", base)
	requireFormatVersion(increment, "5")

	for source, merged := range map[string]string{base: mergedBase, increment: mergedIncrement} {
		result := runCommand(t, "backup", "merge", "--input-dir", source, "--output-dir", merged)
		require.Equal(t, exitSuccess, result.exitCode, result.stderr)
	}
	requireFormatVersion(mergedBase, "4")
	requireFormatVersion(mergedIncrement, "5")
}

func TestRestoreRefusesBackupOfLaterClusterVersion(t *testing.T) {
	t.Parallel()
	source, directory := startIndex(t), t.TempDir()
	source.indexLines(t, preciseLine)
	source.writeBackupTo(t, directory)

	target, finalizeUpgrade := startVersion7Gateway(t)
	result := target.runCommand(t, "restore", "--input-dir", directory)
	require.NotEqual(t, exitSuccess, result.exitCode)
	require.Contains(t, result.stderr, "cutwater upgrade finalize")
	finalizeUpgrade()
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.getPage(t, "https://precise.example/")
}
