package replication

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// newIncompressibleValue returns a value that takes byteCount bytes in a run file too.
func newIncompressibleValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return string(value)
}

// decodeShardChunk returns an empty chunk for any other message.
func (m message) decodeShardChunk() *pb.ShardChunk {
	chunk := &pb.ShardChunk{}
	_ = chunk.UnmarshalVT(m.chunk.GetData())
	return chunk
}

// transferFixture moves a shard of many files from the second store to a new one. The first leads it.
type transferFixture struct {
	*fixture
	target *clustertest.Node
}

const transferRowCount, transferValueBytes = 24, 16 << 10

func startTransferFixture(t *testing.T) transferFixture {
	f := startFixture(t, clustertest.Options{LogRetentionBytes: smallLogRetentionBytes})
	target := f.AddStore()
	f.transferLeader(leftRow, f.StoreNodes[0])
	fixture := transferFixture{f, target}
	fixture.writeRows("before")
	return fixture
}

// writeRows writes many times the log retention, at a pace at which the log is truncated.
func (f transferFixture) writeRows(suffix string) {
	for index := range transferRowCount {
		f.setCell(fmt.Sprint(leftRow, suffix, index), newIncompressibleValue(transferValueBytes))
		time.Sleep(100 * time.Millisecond)
	}
}

func (f transferFixture) requireRowsOnTarget(suffixes ...string) {
	f.transferLeader(leftRow, f.target)
	for _, suffix := range suffixes {
		for index := range transferRowCount {
			require.Equal(f.t, newIncompressibleValue(transferValueBytes), f.getCell(fmt.Sprint(leftRow, suffix, index)))
		}
	}
	f.workload.verifyReplicas()
}

// Failure: the leader no longer has the entry at which it asked for a snapshot, and so sends
// the whole shard again, without end.
func TestTransferThatOutlastsTheLogIsNotRepeated(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTransferFixture(t)
		holdFirst := func(matches func(message) bool) (isHeld *atomic.Bool, released chan struct{}) {
			isHeld, released = new(atomic.Bool), make(chan struct{})
			f.addFilter(func(m message) bool {
				if matches(m) && !isHeld.Swap(true) {
					<-released
				}
				return false
			})
			return isHeld, released
		}
		isHeaderHeld, headerReleased := holdFirst(func(m message) bool { return m.chunk.GetHeader() != nil })
		isEndHeld, endReleased := holdFirst(func(m message) bool { return m.chunk.GetIsLast() })
		transferCount := f.countMessages(func(m message) bool { return m.to == f.target.Name && m.chunk.GetIsLast() })
		request := newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.target))
		move := startCall(func() error { return f.callRow(leftRow, request) })
		f.waitUntil("the transfer has begun", isHeaderHeld.Load)
		f.writeRows("during")
		close(headerReleased)
		f.waitUntil("the transfer is at its end", isEndHeld.Load)
		f.setCell(leftRow, "after the snapshot's index")
		close(endReleased)
		require.NoError(t, <-move)
		f.requireRowsOnTarget("before", "during")
		require.EqualValues(t, 1, transferCount.Load())
	})
}

// Failure: each attempt begins with the first file, so a large shard never crosses a bad link.
func TestTransferResumesAfterEachBrokenConnection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startTransferFixture(t)
		var fileCount, brokenCount atomic.Int64
		f.addFilter(func(m message) bool {
			if m.chunk.GetHeader() != nil {
				fileCount.Store(0)
			}
			if m.decodeShardChunk().GetFileEnd() == nil || fileCount.Add(1) <= 2 {
				return false
			}
			// The chunks before this one arrive.
			time.Sleep(50 * time.Millisecond)
			brokenCount.Add(1)
			return true
		})
		f.moveReplica(leftRow, f.StoreNodes[1], f.target)
		require.Positive(t, brokenCount.Load())
		f.requireRowsOnTarget("before")
	})
}

// Failure: the receiver takes a file of the first source for the next source's file of the same number.
func TestTransferSurvivesPowerLossOfEitherEndAtEachStep(t *testing.T) {
	t.Parallel()
	for stepName, isStep := range map[string]func(message) bool{
		"first file": func(m message) bool { return m.decodeShardChunk().GetFileEnd() != nil },
		"checkpoint": func(m message) bool { return m.decodeShardChunk().GetCheckpoint() != nil },
		"last chunk": func(m message) bool { return m.chunk.GetIsLast() },
	} {
		for _, endName := range []string{"source", "target"} {
			t.Run(stepName+"/"+endName, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startTransferFixture(t)
					failing := map[string]*clustertest.Node{"source": f.StoreNodes[0], "target": f.target}[endName]
					removeFilter, attemptCount := f.addFilter(isStep), f.countMessages(isStep)
					request := newMove(firstShardID, f.getStoreID(f.StoreNodes[1]), f.getStoreID(f.target))
					move := startCall(func() error { return f.callRow(leftRow, request) })
					f.waitUntil("the transfer has reached the step twice", func() bool { return attemptCount.Load() >= 2 })
					f.cutPower(rand.New(rand.NewPCG(1, 1)), failing)
					removeFilter()
					f.transferLeader(leftRow, f.StoreNodes[2])
					failing.Start()
					require.NoError(t, <-move)
					f.requireRowsOnTarget("before")
				})
			})
		}
	}
}
