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

// Failure: the leader no longer has the entry at which it asked for a snapshot, and so sends
// the whole shard again, without end.
func TestTransferThatOutlastsTheLogIsNotRepeated(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.StartTransferFixture(t)
		holdFirst := func(matches func(fixture.Message) bool) (isHeld *atomic.Bool, released chan struct{}) {
			isHeld, released = new(atomic.Bool), make(chan struct{})
			f.AddFilter(func(m fixture.Message) bool {
				if matches(m) && !isHeld.Swap(true) {
					<-released
				}
				return false
			})
			return isHeld, released
		}
		isHeaderHeld, headerReleased := holdFirst(func(m fixture.Message) bool { return m.Chunk.GetHeader() != nil })
		isEndHeld, endReleased := holdFirst(func(m fixture.Message) bool { return m.Chunk.GetIsLast() })
		transferCount := f.CountMessages(func(m fixture.Message) bool { return m.To == f.Target.Name && m.Chunk.GetIsLast() })
		request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.Target))
		move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
		f.WaitUntil("the transfer has begun", isHeaderHeld.Load)
		f.WriteRows("during")
		close(headerReleased)
		f.WaitUntil("the transfer is at its end", isEndHeld.Load)
		f.SetCell(fixture.LeftRow, "after the snapshot's index")
		close(endReleased)
		require.NoError(t, <-move)
		f.RequireRowsOnTarget("before", "during")
		require.EqualValues(t, 1, transferCount.Load())
	})
}

// Failure: each attempt begins with the first file, so a large shard never crosses a bad link.
func TestTransferResumesAfterEachBrokenConnection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.StartTransferFixture(t)
		var fileCount, brokenCount atomic.Int64
		f.AddFilter(func(m fixture.Message) bool {
			if m.Chunk.GetHeader() != nil {
				fileCount.Store(0)
			}
			if m.FileRequest == nil || m.From != f.Target.Name || fileCount.Add(1) <= 2 {
				return false
			}
			// The chunks before this one arrive.
			time.Sleep(50 * time.Millisecond)
			brokenCount.Add(1)
			return true
		})
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[1], f.Target)
		require.Positive(t, brokenCount.Load())
		f.RequireRowsOnTarget("before")
	})
}

// Failure: the receiver takes a file of the first source for the next source's file of the same number.
func TestTransferSurvivesPowerLossOfEitherEndAtEachStep(t *testing.T) {
	t.Parallel()
	for stepName, isStep := range map[string]func(fixture.Message) bool{
		"first file": func(m fixture.Message) bool { return len(m.FileChunk.GetData()) >= fixture.TransferValueBytes },
		"checkpoint": func(m fixture.Message) bool { return m.DecodeShardChunk().GetCheckpoint() != nil },
		"last chunk": func(m fixture.Message) bool { return m.Chunk.GetIsLast() },
	} {
		for _, endName := range []string{"source", "target"} {
			t.Run(stepName+"/"+endName, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := fixture.StartTransferFixture(t)
					failing := map[string]*clustertest.Node{"source": f.StoreNodes[0], "target": f.Target}[endName]
					isTargetStep := func(m fixture.Message) bool { return m.To == f.Target.Name && isStep(m) }
					removeFilter, attemptCount := f.AddFilter(isTargetStep), f.CountMessages(isTargetStep)
					request := fixture.NewMove(fixture.FirstShardID, f.GetStoreID(f.StoreNodes[1]), f.GetStoreID(f.Target))
					move := fixture.StartCall(func() error { return f.CallRow(fixture.LeftRow, request) })
					f.WaitUntil("the transfer has reached the step twice", func() bool { return attemptCount.Load() >= 2 })
					f.CutPower(rand.New(rand.NewPCG(1, 1)), failing)
					removeFilter()
					f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
					failing.Start()
					require.NoError(t, <-move)
					f.RequireRowsOnTarget("before")
				})
			})
		}
	}
}
