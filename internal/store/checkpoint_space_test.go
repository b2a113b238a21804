package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/test/knownbug"
)

// Failure: only the run of a flush is compared with the available space. The checkpoint, which has
// every pending notification, then takes the space for votes.
func TestCheckpointLeavesSpaceForVotes(t *testing.T) {
	const rowCount, rowsPerCheckpoint, rowBytes, availableBytes = 6000, 500, 2000, 10 << 20
	f := startFixture(t)
	r := f.getReplica("a")
	f.applyCommand("a", newObserveCommand("observer"))
	rows := newIncompressibleValue(rowCount * rowBytes / 2)
	for index := range rowCount {
		f.setCells("value", fmt.Sprintf("a%x", rows[index*rowBytes/2:][:rowBytes/2]))
		if (index+1)%rowsPerCheckpoint == 0 { // No scheduler flushes the memtable.
			require.NoError(t, r.WriteCheckpoint())
		}
	}
	f.setCells("value", "b")
	f.setAvailableBytes(availableBytes)
	spareBytes, checkpoint := f.node.Disk.GetSpareBytes(diskspace.Replication), freezeCheckpoint(r)
	require.Greater(t, int64(checkpoint.SizeVT()), spareBytes)

	result := startCall(func() error { return r.Storage.StoreCheckpoint(checkpoint) })
	isStored := false
	select {
	case err := <-result:
		isStored = err == nil
	case <-time.After(30 * time.Second): // A checkpoint that waits for space is correct.
		f.setAvailableBytes(70 << 20)
		require.NoError(t, <-result)
	}
	knownbug.ExpectFailure(t, "checkpoint-takes-space-for-votes", func(t require.TestingT) {
		require.False(t, isStored, "a checkpoint of %d bytes was stored in %d spare bytes", checkpoint.SizeVT(), spareBytes)
	})
}
