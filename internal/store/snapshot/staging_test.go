package snapshot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/lsm/transfer"
	"github.com/cutwater/cutwater/internal/multiraft"
)

// rateFixture is the receiver of one shard of bulkBytes.
type rateFixture struct {
	t         *testing.T
	table     stagingTable
	bulkBytes int64
	current   *staging
}

// runWithSource calls test once node 1 has begun a transfer.
func runWithSource(t *testing.T, bulkBytes int64, test func(*testing.T, *rateFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &rateFixture{t: t, bulkBytes: bulkBytes}
		f.table.addSuspended(nil)
		require.NoError(t, f.offerFrom(1))
		test(t, f)
	})
}

func (f *rateFixture) offerFrom(nodeID uint64) error {
	s, _, err := f.table.beginTransfer(table.Origin{TreeID: 1, NodeID: nodeID}, f.bulkBytes, &transfer.Receiver{}, func(uint64) bool { return true })
	if err == nil {
		f.current = s
	}
	return err
}

func (f *rateFixture) receiveChunks(chunkCount, chunkBytes int, chunkDuration time.Duration) {
	for range chunkCount {
		time.Sleep(chunkDuration)
		require.NoError(f.t, f.current.useReceiver(chunkBytes, func(*transfer.Receiver) error { return nil }))
		f.current.recordProgress()
	}
}

func TestSourceThatHasBecomeSteadilySlowYields(t *testing.T) {
	runWithSource(t, 2<<30, func(t *testing.T, f *rateFixture) {
		first := f.current
		f.receiveChunks(100, 256<<10, 10*time.Millisecond)
		f.receiveChunks(100, 256<<10, time.Second)
		require.NoError(t, f.offerFrom(2))
		require.ErrorIs(t, first.useReceiver(0, nil), errTransferReplaced)
	})
}

func TestInterruptedSourceKeepsItsTransfer(t *testing.T) {
	runWithSource(t, 2<<30, func(t *testing.T, f *rateFixture) {
		f.receiveChunks(1000, 256<<10, 10*time.Millisecond)
		f.receiveChunks(1, 256<<10, 30*time.Second)
		// A source that resumes first hashes what it has sent.
		f.receiveChunks(10, 0, time.Second)
		require.Equal(t, &multiraft.SourceRedirect{NodeID: 1}, f.offerFrom(2))
	})
}

func TestSourceWithConstantRateYieldsOnlyIfItsStoreIsSlow(t *testing.T) {
	runWithSource(t, 2<<30, func(t *testing.T, f *rateFixture) {
		f.receiveChunks(100, 256<<10, time.Second)
		require.Equal(t, &multiraft.SourceRedirect{NodeID: 1}, f.offerFrom(2))
		f.table.setSlowNodes([]uint64{1, 2})
		require.Equal(t, &multiraft.SourceRedirect{NodeID: 1}, f.offerFrom(2))
		require.NoError(t, f.offerFrom(3))
	})
}

func TestSlowStoreKeepsTransferOfWhichLittleRemains(t *testing.T) {
	runWithSource(t, 10<<20, func(t *testing.T, f *rateFixture) {
		f.receiveChunks(100, 256<<10, time.Second)
		f.table.setSlowNodes([]uint64{1})
		require.Equal(t, &multiraft.SourceRedirect{NodeID: 1}, f.offerFrom(2))
	})
}

func TestEachSourceYieldsOnlyOnce(t *testing.T) {
	runWithSource(t, 2<<30, func(t *testing.T, f *rateFixture) {
		offerAfterSlowdown := func(nodeID uint64) error {
			f.receiveChunks(100, 256<<10, 10*time.Millisecond)
			f.receiveChunks(100, 256<<10, time.Second)
			return f.offerFrom(nodeID)
		}
		require.NoError(t, offerAfterSlowdown(2))
		require.NoError(t, offerAfterSlowdown(1))
		require.Equal(t, &multiraft.SourceRedirect{NodeID: 1}, offerAfterSlowdown(2))
	})
}

func TestSlowSourceYieldsToAnotherSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &stagingTable{byShard: map[uint64]*staging{}}
		s := &staging{table: table, progress: sourceProgress{lastTime: time.Now()}}
		table.byShard[0] = s
		isAwaitedAfterChunk := func(duration time.Duration) bool {
			time.Sleep(duration)
			s.recordProgress()
			return s.progress.isAwaited(1 << 20)
		}
		require.True(t, isAwaitedAfterChunk(time.Second))
		require.False(t, isAwaitedAfterChunk(30*time.Second))
		require.True(t, isAwaitedAfterChunk(time.Second))
	})
}

func TestSecondTransferReplacesOnlyAnIdleOne(t *testing.T) {
	runWithSource(t, 1<<20, func(t *testing.T, f *rateFixture) {
		first := &transferSink{staging: f.current}
		require.ErrorIs(t, first.useReceiver(0, func(*transfer.Receiver) error {
			time.Sleep(senderIdleTimeout)
			return f.offerFrom(1)
		}), errTransferReplaced, "during a write")
		require.ErrorIs(t, f.offerFrom(1), errTransferReplaced, "after a write")
		time.Sleep(senderIdleTimeout)
		require.NoError(t, f.offerFrom(1))
		f.receiveChunks(1, 1000, time.Millisecond)
		require.ErrorIs(t, first.WriteChunk(nil), errTransferReplaced)
		require.ErrorIs(t, first.Install(), errTransferReplaced)
	})
}
