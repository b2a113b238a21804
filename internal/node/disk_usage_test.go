package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

func TestUsageCountsWrittenBytesAndSyncs(t *testing.T) {
	filesystem, firstBytes := countingFS{vfs.NewMem(), newReadTimer(), new(readScheduler)}, rpc.ReadUsage().DiskBytesWritten
	created, err := filesystem.Create("run", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(make([]byte, 100_000))
	require.NoError(t, err)
	require.NoError(t, created.Sync())
	opened, err := filesystem.OpenReadWrite("run", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = opened.WriteAt(make([]byte, 30), 5)
	require.NoError(t, err)
	require.NoError(t, opened.SyncData())
	require.EqualValues(t, 100_030+2*syncOverheadBytes, rpc.ReadUsage().DiskBytesWritten-firstBytes)
}

func TestUsageCountsPositionedReads(t *testing.T) {
	filesystem, firstCount := countingFS{vfs.NewMem(), newReadTimer(), new(readScheduler)}, rpc.ReadUsage().FileReadCount
	created, err := filesystem.Create("run", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = created.Write(make([]byte, 100))
	require.NoError(t, err)
	opened, err := filesystem.Open("run")
	require.NoError(t, err)
	_, err = opened.ReadAt(make([]byte, 30), 5)
	require.NoError(t, err)
	require.EqualValues(t, 1, rpc.ReadUsage().FileReadCount-firstCount)
}
