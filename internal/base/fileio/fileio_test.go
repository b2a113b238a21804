package fileio

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedLockIsNotHeld(t *testing.T) {
	directory := t.TempDir()
	first, firstErr := os.Open(directory)
	second, secondErr := os.Open(directory)
	require.NoError(t, errors.Join(firstErr, secondErr, LockFile(first)))
	require.ErrorIs(t, LockFile(second), ErrLockHeld)
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	require.ErrorContains(t, LockFile(second), "cannot exclude a second writer")
}

func TestReplaceFileFollowsNoLinkAtItsTemporaryName(t *testing.T) {
	directory, targetPath := t.TempDir(), filepath.Join(t.TempDir(), "target")
	require.NoError(t, errors.Join(os.WriteFile(targetPath, []byte("original"), 0o666), os.Symlink(targetPath, filepath.Join(directory, ".file"+TemporarySuffix))))
	require.NoError(t, ReplaceFile(filepath.Join(directory, "file"), []byte("new")))
	content, err := os.ReadFile(targetPath)
	require.NoError(t, err)
	require.Equal(t, "original", string(content))
}
