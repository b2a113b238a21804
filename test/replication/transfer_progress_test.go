package replication

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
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
	for name, injectFault := range map[string]func(transferFixture){
		"broken connection": func(transferFixture) {},
		"target restart":    func(f transferFixture) { restartNode(f.target) },
		"target power loss": func(f transferFixture) {
			f.cutPower(rand.New(rand.NewPCG(1, 1)), f.target)
			f.target.Start()
		},
		"leader change": func(f transferFixture) { f.transferLeader(leftRow, f.StoreNodes[2]) },
		"source restart": func(f transferFixture) {
			restartNode(f.StoreNodes[0])
			f.transferLeader(leftRow, f.StoreNodes[0])
		},
		"restart of both and leader change": func(f transferFixture) {
			restartNode(f.target)
			restartNode(f.StoreNodes[0])
			f.transferLeader(leftRow, f.StoreNodes[2])
		},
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
				injectFault(f)
				byteCount := f.countFileBytes()
				allowCheckpoints()
				allowOffers()
				require.NoError(t, <-move)
				repeatedBytes := byteCount.Load()
				f.requireRowsOnTarget("before")
				require.Less(t, repeatedBytes, int64(transferRowCount*transferValueBytes/2), "bytes sent after the fault")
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
		require.Less(t, totalBytes, 2*firstAttemptBytes.Load(), "bytes of the first file sent in three attempts")
	})
}

// Failure: the target waits without end for the source of the files that it has.
func TestLeaderSendsItsOwnFilesIfSourceStaysDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTransferFixture(t)
		isCheckpoint := func(m message) bool { return m.decodeShardChunk().GetCheckpoint() != nil }
		attemptCount, allowCheckpoints := f.countMessages(isCheckpoint), f.addFilter(isCheckpoint)
		request := newMove(firstShardID, f.getStoreID(f.StoreNodes[0]), f.getStoreID(f.target))
		move := startCall(func() error { return f.callRow(leftRow, request) })
		f.waitUntil("the transfer has sent its files", func() bool { return attemptCount.Load() >= 1 })
		f.StoreNodes[0].Stop()
		startTime := time.Now()
		allowCheckpoints()
		require.NoError(t, <-move)
		require.Less(t, time.Since(startTime), 10*time.Second)
		f.requireRowsOnTarget("before")
	})
}
