package location

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

func readInstanceID(t *testing.T, directory Directory) string {
	instanceID, err := GetInstanceID(t.Context(), directory, "file")
	require.NoError(t, err)
	return instanceID
}

func TestInstanceIDSurvivesRenameAndDiffersInLinkedCopy(t *testing.T) {
	root := t.TempDir()
	original, renamed, linked := filepath.Join(root, "original"), filepath.Join(root, "renamed"), t.TempDir()
	require.NoError(t, WriteBytes(t.Context(), Local(original), "file", nil))
	expected := readInstanceID(t, Local(original))
	require.NoError(t, os.Rename(original, renamed))
	require.NoError(t, os.Chmod(filepath.Join(renamed, "file"), 0o400))
	require.NoError(t, os.Link(filepath.Join(renamed, "file"), filepath.Join(linked, "file")))
	require.NoError(t, os.Symlink(renamed, original))
	require.Equal(t, expected, readInstanceID(t, Local(original)))
	require.NotEqual(t, expected, readInstanceID(t, Local(linked)))
}

func TestS3InstanceIDDiffersInCopies(t *testing.T) {
	s3test.Start(t)
	original, other := openTestPrefix(t, "backups/0/"), openTestPrefix(t, "backups/1")
	require.NoError(t, WriteBytes(t.Context(), original, "file", nil))
	require.NoError(t, WriteBytes(t.Context(), other, "file", nil))
	expected := readInstanceID(t, original)
	require.Equal(t, expected, readInstanceID(t, openTestPrefix(t, "backups").GetSubdirectory("0")))
	require.NotEqual(t, expected, readInstanceID(t, other))
	time.Sleep(time.Second) // The resolution of a modification time.
	require.NoError(t, WriteBytes(t.Context(), original, "file", nil))
	require.NotEqual(t, expected, readInstanceID(t, original))
}
