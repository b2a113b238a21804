package sharding

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the target has every file, but receives them all again after the fault.
func TestTransferKeepsReceivedFilesAcrossFaults(t *testing.T) {
	t.Parallel()
	restartNode := func(node *clustertest.Node) {
		node.Stop()
		node.Start()
	}
	for name, injectFault := range map[string]func(fixture.TransferFixture){
		"broken connection": func(fixture.TransferFixture) {},
		"target restart":    func(f fixture.TransferFixture) { restartNode(f.Target) },
		"target power loss": func(f fixture.TransferFixture) {
			f.CutPower(rand.New(rand.NewPCG(1, 1)), f.Target)
			f.Target.Start()
		},
		"leader change": func(f fixture.TransferFixture) { f.TransferLeader(fixture.LeftRow, f.StoreNodes[2]) },
		"source restart": func(f fixture.TransferFixture) {
			restartNode(f.StoreNodes[0])
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		},
		"restart of both and leader change": func(f fixture.TransferFixture) {
			restartNode(f.Target)
			restartNode(f.StoreNodes[0])
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.StartTransferFixture(t)
				isCheckpoint := func(m fixture.Message) bool { return m.DecodeShardChunk().GetCheckpoint() != nil }
				attemptCount, allowCheckpoints := f.CountMessages(isCheckpoint), f.AddFilter(isCheckpoint)
				request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.Target))
				move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
				f.WaitUntil("the transfer has sent its files twice", func() bool { return attemptCount.Load() >= 2 })
				allowOffers := f.AddFilter(func(m fixture.Message) bool { return m.OffersSnapshot(fixture.FirstShardID) })
				injectFault(f)
				byteCount := f.CountFileBytes()
				allowCheckpoints()
				allowOffers()
				require.NoError(t, <-move)
				repeatedBytes := byteCount.Load()
				f.RequireRowsOnTarget("before")
				require.Less(t, repeatedBytes, int64(fixture.TransferRowCount*fixture.TransferValueBytes/2), "bytes sent after the fault")
			})
		})
	}
}

// Failure: a connection that breaks before the end of each file makes no progress.
func TestTransferResumesWithinFile(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.StartTransferFixture(t)
		byteCount, brokenCount := f.CountFileBytes(), new(atomic.Int64)
		var firstAttemptBytes atomic.Int64
		allowFileEnds := f.AddFilter(func(m fixture.Message) bool {
			if m.DecodeShardChunk().GetFileEnd() == nil {
				return false
			}
			// The chunks before this one arrive.
			time.Sleep(50 * time.Millisecond)
			firstAttemptBytes.CompareAndSwap(0, byteCount.Load())
			brokenCount.Add(1)
			return true
		})
		request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.Target))
		move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
		f.WaitUntil("the connection has broken three times", func() bool { return brokenCount.Load() >= 3 })
		totalBytes := byteCount.Load()
		allowFileEnds()
		require.NoError(t, <-move)
		f.RequireRowsOnTarget("before")
		require.Less(t, totalBytes, 2*firstAttemptBytes.Load(), "bytes of the first file sent in three attempts")
	})
}

// Failure: the target waits without end for the source of the files that it has.
func TestLeaderSendsItsOwnFilesIfSourceStaysDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.StartTransferFixture(t)
		isCheckpoint := func(m fixture.Message) bool { return m.DecodeShardChunk().GetCheckpoint() != nil }
		attemptCount, allowCheckpoints := f.CountMessages(isCheckpoint), f.AddFilter(isCheckpoint)
		request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[0]), f.GetStoreID(f.Target))
		move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
		f.WaitUntil("the transfer has sent its files", func() bool { return attemptCount.Load() >= 1 })
		f.StoreNodes[0].Stop()
		startTime := time.Now()
		allowCheckpoints()
		require.NoError(t, <-move)
		require.Less(t, time.Since(startTime), 10*time.Second)
		f.RequireRowsOnTarget("before")
	})
}
