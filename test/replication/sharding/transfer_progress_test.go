package sharding

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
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
		const sectionCount, sectionBytes = 4, 1 << 20
		_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
			for index := range sectionCount {
				transaction.Set(client.Key{Table: "large", Row: fmt.Sprint(index), Column: fixture.PlainColumn}, []byte(fixture.NewIncompressibleValue(sectionBytes-1<<10)))
			}
			return nil
		})
		require.NoError(t, err)
		f.WriteRows("after")
		// Every second large section breaks its stream, however the sections are divided among requests.
		var sentCount, deliveredCount, brokenCount atomic.Int64
		f.AddFilter(func(m fixture.Message) bool {
			switch {
			case m.To != f.Target.Name || len(m.FileChunk.GetData()) < sectionBytes/2:
			case sentCount.Add(1)%2 == 0:
				brokenCount.Add(1)
				return true
			default:
				deliveredCount.Add(1)
			}
			return false
		})
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[1], f.Target)
		require.EqualValues(t, sectionCount-1, brokenCount.Load())
		require.EqualValues(t, sectionCount, deliveredCount.Load())
		f.RequireRowsOnTarget("before", "after")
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
