package replication

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
)

// countFileBytes counts the bytes of run files that are sent to the target from now on.
func (f transferFixture) countFileBytes() *atomic.Int64 {
	byteCount := new(atomic.Int64)
	f.addFilter(func(m message) bool {
		if m.to == f.target.Name {
			byteCount.Add(int64(len(m.decodeShardChunk().GetSections())))
		}
		return false
	})
	return byteCount
}

// Failure: the target has every file, but receives them all again after the fault.
func TestTransferKeepsReceivedFilesAcrossFaults(t *testing.T) {
	t.Parallel()
	restartNode := func(node *clustertest.Node) {
		node.Stop()
		node.Start()
	}
	for name, testCase := range map[string]struct {
		injectFault func(transferFixture)
		isKnownBug  bool
	}{
		"broken connection": {func(transferFixture) {}, false},
		"target restart":    {func(f transferFixture) { restartNode(f.target) }, true},
		"leader change":     {func(f transferFixture) { f.transferLeader(leftRow, f.StoreNodes[2]) }, true},
		"source restart": {func(f transferFixture) {
			restartNode(f.StoreNodes[0])
			f.transferLeader(leftRow, f.StoreNodes[0])
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startTransferFixture(t)
				isCheckpoint := func(m message) bool { return m.decodeShardChunk().GetCheckpoint() != nil }
				attemptCount, allowCheckpoints := f.countMessages(isCheckpoint), f.addFilter(isCheckpoint)
				request := newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.target))
				move := startCall(func() error { return f.callRow(leftRow, request) })
				f.waitUntil("the transfer has sent its files twice", func() bool { return attemptCount.Load() >= 2 })
				allowOffers := f.addFilter(func(m message) bool { return m.offersSnapshot(firstShardID) })
				testCase.injectFault(f)
				byteCount := f.countFileBytes()
				allowCheckpoints()
				allowOffers()
				require.NoError(t, <-move)
				repeatedBytes := byteCount.Load()
				f.requireRowsOnTarget("before")
				check := func(t require.TestingT) {
					require.Less(t, repeatedBytes, int64(transferRowCount*transferValueBytes/2), "bytes sent after the fault")
				}
				if testCase.isKnownBug {
					knownbug.ExpectFailure(t, "transfer-restarts-from-first-file", check)
				}
				check(t)
			})
		})
	}
}

// Failure: a connection that breaks before the end of each file makes no progress.
func TestTransferResumesWithinFile(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTransferFixture(t)
		byteCount, brokenCount := f.countFileBytes(), new(atomic.Int64)
		var firstAttemptBytes atomic.Int64
		allowFileEnds := f.addFilter(func(m message) bool {
			if m.decodeShardChunk().GetFileEnd() == nil {
				return false
			}
			// The chunks before this one arrive.
			time.Sleep(50 * time.Millisecond)
			firstAttemptBytes.CompareAndSwap(0, byteCount.Load())
			brokenCount.Add(1)
			return true
		})
		request := newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.target))
		move := startCall(func() error { return f.callRow(leftRow, request) })
		f.waitUntil("the connection has broken three times", func() bool { return brokenCount.Load() >= 3 })
		totalBytes := byteCount.Load()
		allowFileEnds()
		require.NoError(t, <-move)
		f.requireRowsOnTarget("before")
		knownbug.ExpectFailure(t, "transfer-repeats-interrupted-file", func(t require.TestingT) {
			require.Less(t, totalBytes, 2*firstAttemptBytes.Load(), "bytes of the first file sent in three attempts")
		})
	})
}
