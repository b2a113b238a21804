package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

func (f *rollbackFixture) requestBatch(since, until client.Timestamp) error {
	incoming, _ := buildRecordedRequest(f.t, nil, "since=%s&until=%s", since, until)
	_, err := f.service.handleChanges(f.t.Context(), incoming)
	return err
}

func (f *rollbackFixture) waitForLowerBound(timestamp client.Timestamp) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	return f.service.waitForLowerBounds(ctx, api.ReadOptions{Minimum: timestamp})
}

// allocateInEarlierTerm returns a timestamp that precedes the epoch that the gateway knows.
func (f *rollbackFixture) allocateInEarlierTerm() client.Timestamp {
	timestamp := f.allocateTimestamp()
	f.stepClock(3 * time.Second)
	f.restartCoordinator()
	f.allocateTimestamp()
	return timestamp
}

func TestVerifiedLowerBoundNeedsNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		lowerBound := f.allocateInEarlierTerm()
		require.NoError(t, f.waitForLowerBound(lowerBound))
		f.cluster.CoordinatorNodes[0].Stop()
		require.NoError(t, f.waitForLowerBound(lowerBound))
	})
}

func TestVerifiedLowerBoundIsRefusedAfterRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyBeforeClockStep()
		lowerBound := f.allocateInEarlierTerm()
		require.NoError(t, f.waitForLowerBound(lowerBound))
		rollBack()
		f.allocateTimestamp()
		// The second request shows that a refused timestamp is not cached.
		for range 2 {
			requireSnapshotTooOld(t, f.waitForLowerBound(lowerBound))
		}
	})
}

// The gateway knows only the last epoch.
func TestUnverifiedLowerBoundNeedsNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		lowerBound := f.allocateInEarlierTerm()
		f.cluster.CoordinatorNodes[0].Stop()
		err := f.waitForLowerBound(lowerBound)
		knownbug.ExpectFailure(t, "lower-bound-needs-coordinators", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestLostCheckpointAtMillisecondBoundaryIsRefused(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		keptCheckpoint := f.createCheckpoint()
		rollBack := f.copyBeforeClockStep()
		lostCheckpoint := f.allocateTimestamp() >> pb.TimestampCounterBits << pb.TimestampCounterBits
		require.NoError(t, f.requestBatch(keptCheckpoint, lostCheckpoint))
		rollBack()
		f.restartService()
		requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint, f.createCheckpoint()))
		requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint-1, f.createCheckpoint()))
	})
}

// Failure: the epoch after the rollback starts at the copy's timestamp limit, below the lost checkpoint.
func TestLostCheckpointBeyondTimestampLimitOfCopyIsRefused(t *testing.T) {
	for _, lostDuration := range []time.Duration{time.Minute, 5 * time.Minute} {
		t.Run(lostDuration.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t)
				keptCheckpoint := f.createCheckpoint()
				rollBack := f.copyBeforeClockStep()
				f.stepClock(lostDuration)
				// The stores raise the limit meanwhile.
				time.Sleep(5 * time.Second)
				lostCheckpoint := f.allocateTimestamp() >> pb.TimestampCounterBits << pb.TimestampCounterBits
				require.Greater(t, lostCheckpoint, keptCheckpoint+client.Timestamp(lostDuration.Milliseconds())<<pb.TimestampCounterBits)
				require.NoError(t, f.requestBatch(keptCheckpoint, lostCheckpoint))
				rollBack()
				time.Sleep(5 * time.Second)
				requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint, f.createCheckpoint()))
				require.NoError(t, f.requestBatch(keptCheckpoint, f.createCheckpoint()))
			})
		})
	}
}

// Failure: the coordinators record parameter until for all consumers.
func TestLostCheckpointIsRefusedAfterBatchOfSecondConsumer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		keptCheckpoint := f.createCheckpoint()
		rollBack := f.copyBeforeClockStep()
		f.allocateTimestamp()
		lostCheckpoint := keptCheckpoint + 2000<<pb.TimestampCounterBits
		require.NoError(t, f.requestBatch(keptCheckpoint, lostCheckpoint))
		rollBack()
		f.restartService()
		requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint, f.createCheckpoint()))
		require.NoError(t, f.requestBatch(keptCheckpoint, lostCheckpoint))
		requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint, f.createCheckpoint()))
	})
}

// Failure: while the clock is behind, timestamps stay below the ceiling that the copy has.
func TestLostSnapshotIsRefusedWhileOracleIsAheadOfClock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		f.allocateTimestamp()
		f.stepClock(-120 * time.Second)
		rollBack := f.copyRunningCluster()
		f.stepClock(30 * time.Second)
		time.Sleep(3 * time.Second)
		lostTimestamp := f.allocateTimestamp()
		// The next epoch starts above lostTimestamp, which would otherwise be refused as a future one.
		f.stepClock(95 * time.Second)
		rollBack()
		require.True(t, f.isRefused(lostTimestamp))
	})
}

// The epoch after the rollback starts below the lost checkpoint, which is then in no gap.
func TestLostComputedCheckpointIsRefusedAfterBackwardClockStep(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		keptCheckpoint := f.createCheckpoint()
		rollBack := f.copyBeforeClockStep()
		lostCheckpoint := f.allocateTimestamp() >> pb.TimestampCounterBits << pb.TimestampCounterBits
		require.NoError(t, f.requestBatch(keptCheckpoint, lostCheckpoint))
		f.stepClock(-4 * time.Second)
		rollBack()
		f.restartService()
		f.stepClock(4 * time.Second)
		err := f.requestBatch(lostCheckpoint, f.createCheckpoint())
		knownbug.ExpectFailure(t, "computed-checkpoint-accepted-outside-downtime", func(t require.TestingT) { require.Error(t, err) })
	})
}
