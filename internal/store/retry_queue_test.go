package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// retryFixture is a leader with one contended cell, on the virtual clock of package synctest.
type retryFixture struct {
	*leader
	// results receives the first start timestamp of each admitted retry, and 0 for each other.
	results chan uint64
}

func runRetryTest(t *testing.T, test func(*testing.T, retryFixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, retryFixture{&leader{ctx: t.Context(), locks: newLockIndex(), retryQueues: map[cellHash]*retryQueue{}}, make(chan uint64, 100)})
	})
}

func (f retryFixture) startRetries(firstStartTimestamps ...uint64) {
	for _, timestamp := range firstStartTimestamps {
		c := call{Request: &pb.Request{Start: []byte("row")}, clientStream: &clientStream{ctx: context.Background()}, deadline: time.Now().Add(waitTimeout)}
		go func() {
			if f.awaitRetry(c, &pb.AwaitRetryRequest{Column: []byte(testColumn), FirstStartTimestamp: timestamp}) != nil {
				timestamp = 0
			}
			f.results <- timestamp
		}()
		synctest.Wait()
	}
}

// lockCell replaces the lock on the cell, and returns a function that decides the new one.
func (f retryFixture) lockCell(startTimestamp uint64) (decide func()) {
	rows := mvcc.Batch{}.Append(nil, []byte("row"), mvcc.Mutations{}.Append(mvcc.Mutation{Operation: mvcc.OperationSet, Column: []byte(testColumn)}))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.locks = newLockIndex()
	f.locks.add(newHeldLock(mvcc.NewLock(&pb.LockRecord{StartTimestamp: startTimestamp, PrimaryRow: []byte("row"), Rows: rows})))
	return func() {
		f.markDecided(&pb.ReleaseCommand{StartTimestamp: startTimestamp, End: mvcc.MaxRow, IsDecision: true})
	}
}

func (f retryFixture) takeResultsAfter(delay time.Duration) (results []uint64) {
	<-time.After(delay)
	for synctest.Wait(); len(f.results) > 0; {
		results = append(results, <-f.results)
	}
	return results
}

func TestEachDecisionAdmitsTheOldestRetry(t *testing.T) {
	runRetryTest(t, func(t *testing.T, f retryFixture) {
		decide := f.lockCell(100)
		f.startRetries(3, 1, 2)
		for expected := range uint64(3) {
			require.Empty(t, f.takeResultsAfter(2*maxAdmissionTimeout))
			decide()
			decide()
			require.Equal(t, []uint64{expected + 1}, f.takeResultsAfter(0))
			decide = f.lockCell(101 + expected)
		}
		decide()
		require.Empty(t, f.retryQueues)
	})
}

func TestAdmissionsDoubleWhileNoRetryLocksTheCell(t *testing.T) {
	runRetryTest(t, func(t *testing.T, f retryFixture) {
		f.startRetries(1, 2, 3, 4, 5, 6, 7)
		require.Equal(t, []uint64{1}, f.takeResultsAfter(0))
		require.ElementsMatch(t, []uint64{2, 3}, f.takeResultsAfter(minAdmissionTimeout))
		require.ElementsMatch(t, []uint64{4, 5, 6, 7}, f.takeResultsAfter(minAdmissionTimeout))
		require.Empty(t, f.takeResultsAfter(minAdmissionTimeout))
		require.Empty(t, f.retryQueues)
	})
}

func TestExpiredRetryRequestUsesNoAdmission(t *testing.T) {
	runRetryTest(t, func(t *testing.T, f retryFixture) {
		decide := f.lockCell(100)
		f.startRetries(1)
		require.Equal(t, []uint64{0}, f.takeResultsAfter(waitTimeout))
		f.startRetries(2)
		decide()
		require.Equal(t, []uint64{2}, f.takeResultsAfter(0))
	})
}
