package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/backup"
	"github.com/cutwater/cutwater/internal/location"
	"github.com/cutwater/cutwater/internal/migration"
	"github.com/cutwater/cutwater/linkindex"
)

// The command of v0.4.0 ignores the cluster version, and writes format 4.
func TestRestoreRefusesFormat4BackupOfLaterClusterVersion(t *testing.T) {
	t.Parallel()
	readManifest := func(directory string) *backup.Manifest {
		manifest, err := backup.ReadManifest(t.Context(), location.Local(directory))
		require.NoError(t, err)
		return manifest
	}
	source := startIndex(t)
	source.indexLines(t, preciseLine)
	directory, _ := source.omitBackupClusterVersion(t).writeBackup(t)
	merged := t.TempDir()
	mergeBackup(t, directory, merged)
	require.Equal(t, migration.FirstClusterBackupVersion, readManifest(directory).FormatVersion)

	target, finalizeUpgrade := startVersion7Gateway(t)
	for _, input := range []string{directory, merged} {
		require.Contains(t, target.runCommand(t, "restore", "--input-dir", input).requireExitCode(t, exitFailure).stderr, "cutwater upgrade finalize")
	}
	earlier, _ := target.writeBackup(t)
	require.Equal(t, linkindex.SchemaVersion, readManifest(earlier).SchemaVersion)
	finalizeUpgrade()
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.getPage(t, "https://precise.example/")
}
