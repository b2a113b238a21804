package gateway

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/proto/pb"
)

// requestCheckpoint returns the checkpoint of a batch that must succeed.
func (f *rollbackFixture) requestCheckpoint(since, until client.Timestamp) client.Timestamp {
	incoming, body := buildRecordedRequest(f.t, nil, "since=%s&until=%s", since, until)
	_, err := f.service.handleChanges(f.t.Context(), incoming)
	require.NoError(f.t, err)
	lines := bytes.Split(bytes.TrimSpace(body.Bytes()), []byte("\n"))
	var lastLine struct{ Checkpoint client.Timestamp }
	require.NoError(f.t, json.Unmarshal(lines[len(lines)-1], &lastLine))
	return lastLine.Checkpoint
}

func rebootNode(node *clustertest.Node) {
	node.Stop()
	node.Memory = vfs.NewMem()
	node.Start()
}

func TestFeedCatchesUpInComputedStepsAcrossReboot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const millisecond = 1 << pb.TimestampCounterBits
		f := startRollbackFixture(t)
		since := f.createCheckpoint()
		f.cluster.CoordinatorNodes[0].Stop()
		f.stepClock(5 * time.Second)
		rebootNode(f.cluster.CoordinatorNodes[0])
		f.stepClock(2 * time.Second)
		f.allocateTimestamp()
		start := since / millisecond * millisecond
		for _, until := range []client.Timestamp{start + 2000*millisecond, since + 2500*millisecond, start + 3000*millisecond - 1, start + 3500*millisecond + 77, start + 7000*millisecond} {
			checkpoint := f.requestCheckpoint(since, until)
			require.GreaterOrEqual(t, checkpoint, until)
			require.Less(t, checkpoint, until+millisecond)
			// A consumer repeats an interrupted batch with either value.
			require.Equal(t, checkpoint, f.requestCheckpoint(since, until))
			require.Equal(t, checkpoint, f.requestCheckpoint(since, checkpoint))
			require.False(t, f.isRefused(checkpoint))
			since = checkpoint
		}
	})
}

// One coordinator runs at all times, so no rollback of all directories is possible.
func TestFeedEndsAtComputedUntilAfterRollingReboot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, startTime := &rollbackFixture{t: t}, time.Now()
		f.cluster = clustertest.Start(t, clustertest.Options{
			CoordinatorCount: 3, Network: new(memnet.Network), Clock: func() time.Time { return startTime.Add(time.Duration(f.clockOffset.Load())) },
		})
		f.restartService()
		// In the second round, each leader has rebooted before.
		for range 2 {
			for _, node := range f.cluster.CoordinatorNodes {
				since := f.createCheckpoint()
				node.Stop()
				f.stepClock(5 * time.Second)
				f.allocateTimestamp()
				rebootNode(node)
				// The node rejoins in this time, and then applies a new ceiling.
				time.Sleep(10 * time.Second)
				f.stepClock(2 * time.Second)
				until := since + 3000<<pb.TimestampCounterBits
				require.Equal(t, until, f.requestCheckpoint(since, until))
				require.NoError(t, f.requestBatch(until, f.createCheckpoint()))
			}
		}
	})
}

func TestLostCheckpointIsRefusedAfterRollbackAndRestart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		keptCheckpoint := f.createCheckpoint()
		time.Sleep(time.Second + time.Nanosecond)
		store, coordinator := f.cluster.StoreNodes[0], f.cluster.CoordinatorNodes[0]
		storeDisk, coordinatorDisk := store.CopyDisk(), coordinator.CopyDisk()
		f.stepClock(3 * time.Second)
		lostCheckpoint := f.requestCheckpoint(keptCheckpoint, f.allocateTimestamp()>>pb.TimestampCounterBits<<pb.TimestampCounterBits)
		store.Stop()
		coordinator.Stop()
		store.Disk, coordinator.Disk = storeDisk, coordinatorDisk
		f.stepClock(time.Second)
		rebootNode(coordinator)
		time.Sleep(3 * time.Second)
		f.restartCoordinator()
		rebootNode(store)
		f.restartService()
		requireSnapshotTooOld(t, f.requestBatch(lostCheckpoint, f.createCheckpoint()))
	})
}
