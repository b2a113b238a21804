package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadAheadStartsOnlyOnFilesOfTheOperatingSystem(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.True(t, systemFile{file}.startReadAhead(0, 100))
	require.False(t, systemFile{file}.isUncached(99), "a page that has just been written")

	memoryFile, err := vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.False(t, systemFile{memoryFile}.startReadAhead(0, 100))
}
