package concurrency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

// retryFixture is a shard with one contended cell.
type retryFixture struct {
	*fixture
	retries map[uint64]*Retry
}

func (f retryFixture) startRetries(firstStartTimestamps ...uint64) {
	for _, timestamp := range firstStartTimestamps {
		f.retries[timestamp] = f.EnqueueRetry([]byte("a"), &pb.AwaitRetryRequest{Column: []byte(testColumn), FirstStartTimestamp: timestamp}, f.Now)
	}
}

// takeAdmittedAfter returns the first start timestamps of the newly admitted retries.
func (f retryFixture) takeAdmittedAfter(delay time.Duration) (admitted []uint64) {
	f.Now = f.Now.Add(delay)
	f.ExpireAdmissions(f.Now)
	for timestamp, retry := range f.retries {
		if isClosed(retry.Admitted()) {
			admitted = append(admitted, timestamp)
			delete(f.retries, timestamp)
		}
	}
	return admitted
}

func TestEachDecisionAdmitsTheOldestRetry(t *testing.T) {
	f := retryFixture{newFixture(t), map[uint64]*Retry{}}
	f.prewrite(100, "z", "=a").expectSteps("lock a-a").applyChange()
	f.startRetries(3, 1, 2)
	for index := range uint64(3) {
		require.Empty(t, f.takeAdmittedAfter(2*maxAdmissionTimeout))
		f.resolve(100+index, "a", "b", 0).expectSteps("roll back")
		f.resolve(100+index, "a", "b", 0).expectSteps("roll back").applyChange()
		require.Equal(t, []uint64{index + 1}, f.takeAdmittedAfter(0))
		f.prewrite(101+index, "z", "=a").expectSteps("lock a-a").applyChange()
	}
	f.resolve(103, "a", "b", 0).expectSteps("roll back")
	require.Empty(t, f.retryQueues)
}

func TestAdmissionsDoubleWhileNoRetryLocksTheCell(t *testing.T) {
	f := retryFixture{newFixture(t), map[uint64]*Retry{}}
	f.startRetries(1, 2, 3, 4, 5, 6, 7)
	require.Equal(t, []uint64{1}, f.takeAdmittedAfter(0))
	require.ElementsMatch(t, []uint64{2, 3}, f.takeAdmittedAfter(minAdmissionTimeout))
	require.ElementsMatch(t, []uint64{4, 5, 6, 7}, f.takeAdmittedAfter(minAdmissionTimeout))
	require.Empty(t, f.takeAdmittedAfter(minAdmissionTimeout))
	require.Empty(t, f.retryQueues)
}

func TestCancelledRetryUsesNoAdmission(t *testing.T) {
	f := retryFixture{newFixture(t), map[uint64]*Retry{}}
	f.prewrite(100, "z", "=a").expectSteps("lock a-a").applyChange()
	f.startRetries(1, 2)
	require.False(t, f.CancelRetry(f.retries[1]))
	f.resolve(100, "a", "b", 0).expectSteps("roll back")
	require.True(t, f.CancelRetry(f.retries[2]))
	require.Equal(t, []uint64{2}, f.takeAdmittedAfter(0))
}
