package gateway

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/loader"
	"github.com/cutwater/cutwater/test/knownbug"
)

// copyCluster restarts all nodes, and returns a function that reboots them on their disks of that moment.
func copyCluster(cluster *clustertest.Cluster) (rollBack func()) {
	nodes, disks := slices.Concat(cluster.StoreNodes, cluster.CoordinatorNodes), map[string]*vfs.MemFS{}
	restartNodes := func(update func(*clustertest.Node)) {
		for _, node := range nodes {
			node.Stop()
			update(node)
		}
		for _, node := range nodes {
			node.Start()
		}
	}
	restartNodes(func(node *clustertest.Node) { disks[node.Name] = node.CopyDisk() })
	return func() {
		restartNodes(func(node *clustertest.Node) { node.Disk, node.Memory = disks[node.Name], vfs.NewMem() })
	}
}

func TestIngestCheckpointIsRefusedAfterUndetectedRollback(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway, directory := startGateway(t, cluster, defaultIngestLimits), t.TempDir()
	ingestFile := func(name string) (*loader.Summary, error) {
		load, err := loader.Open(t.Context(), loader.Config{
			Paths: []string{filepath.Join(directory, name)}, CheckpointPath: filepath.Join(directory, name+".checkpoint"), Concurrency: 1,
			GetIndexID: gateway.GetIndexID,
			CheckCommits: func(ctx context.Context, checkpoint client.Timestamp) error {
				_, err := gateway.CheckIngestCheckpoint(ctx, checkpoint)
				return err
			},
			Send: func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
				response, err := gateway.IngestWithPriority(api.WithCheckpointCreation(ctx), body, api.PriorityLive)
				return response, 1, err
			},
		})
		if err != nil {
			return nil, err
		}
		defer func() { require.NoError(t, load.Close()) }()
		return load.Run(t.Context())
	}
	ingestNewFile := func(name string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(formatLine("http://example.com/"+name, 1, `"links":[]`)), 0o600))
		waitUntil(t, func() bool { _, err := ingestFile(name); return err == nil })
	}
	ingestNewFile("kept.jsonl")
	rollBack := copyCluster(cluster)
	ingestNewFile("lost.jsonl")
	gateway.stop()
	rollBack()
	gateway = startGateway(t, cluster, defaultIngestLimits)
	ingestNewFile("later.jsonl")

	_, err := ingestFile("lost.jsonl")
	requireSnapshotTooOld(t, err)
	summary, err := ingestFile("kept.jsonl")
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.ResumedRecords)
}

// rollbackFixture has a cluster of one coordinator and one store, whose clock changes only by stepClock.
type rollbackFixture struct {
	t           *testing.T
	cluster     *clustertest.Cluster
	clockOffset atomic.Int64
	service     *service
}

func startRollbackFixture(t *testing.T) *rollbackFixture {
	f, startTime := &rollbackFixture{t: t}, time.Now()
	f.cluster = clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), Clock: func() time.Time { return startTime.Add(time.Duration(f.clockOffset.Load())) }})
	f.restartService()
	return f
}

func (f *rollbackFixture) restartService() {
	clusterClient, _ := openTestIndex(f.t, f.cluster)
	f.service = startService(f.t.Context(), f.t, clusterClient)
}

func (f *rollbackFixture) stepClock(step time.Duration) { f.clockOffset.Add(int64(step)) }

func (f *rollbackFixture) createCheckpoint() client.Timestamp {
	snapshot, err := f.service.openTaggedSnapshot(f.t.Context())
	require.NoError(f.t, err)
	return snapshot.Timestamp()
}

func (f *rollbackFixture) allocateTimestamp() client.Timestamp {
	timestamp, err := f.service.cluster.AllocateTimestamp(f.t.Context())
	require.NoError(f.t, err)
	return timestamp
}

func (f *rollbackFixture) isRefused(timestamp client.Timestamp) bool {
	_, err := f.service.openSnapshot(f.t.Context(), api.ReadOptions{Exact: timestamp, IndexID: f.service.index.GetCreationTimestamp()})
	if err != nil {
		requireSnapshotTooOld(f.t, err)
	}
	return err != nil
}

// copyRunningCluster is copyCluster without the first restart, so that the oracle's term goes on.
func (f *rollbackFixture) copyRunningCluster() (rollBack func()) {
	// The virtual clock advances only while all nodes are idle, and no timer of theirs ends at this instant.
	time.Sleep(time.Second + time.Nanosecond)
	store, coordinator := f.cluster.StoreNodes[0], f.cluster.CoordinatorNodes[0]
	storeDisk, coordinatorDisk := store.CopyDisk(), coordinator.CopyDisk()
	return func() {
		store.Stop()
		coordinator.Stop()
		store.Disk, store.Memory, coordinator.Disk, coordinator.Memory = storeDisk, vfs.NewMem(), coordinatorDisk, vfs.NewMem()
		coordinator.Start()
		store.Start()
		f.restartService()
	}
}

func TestSnapshotOfLostCommitsIsRefusedAfterUndetectedRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		indexID, keptTimestamps := f.service.index.GetCreationTimestamp(), []client.Timestamp{f.createCheckpoint(), f.allocateTimestamp()}
		rollBack := f.copyRunningCluster()
		// The first is below the ceiling that the copy has.
		lostTimestamps := []client.Timestamp{f.createCheckpoint()}
		f.stepClock(3 * time.Second)
		lostTimestamps = append(lostTimestamps, f.createCheckpoint(), f.allocateTimestamp())
		f.stepClock(time.Second)
		rollBack()
		require.Equal(t, indexID, f.service.index.GetCreationTimestamp())
		f.createCheckpoint()
		for _, timestamp := range lostTimestamps {
			require.True(t, f.isRefused(timestamp))
			_, err := f.service.handleChanges(t.Context(), &request{parameters: url.Values{"since": {fmt.Sprint(timestamp)}}})
			requireSnapshotTooOld(t, err)
		}
		for _, timestamp := range keptTimestamps {
			require.False(t, f.isRefused(timestamp))
		}
	})
}

// An ordinary timestamp is not committed, so only the ceiling bounds it.
func TestSnapshotOfQueryJustAfterCopyIsRefusedAfterUndetectedRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t)
		rollBack := f.copyRunningCluster()
		lostTimestamp, err := f.service.cluster.Update(t.Context(), func(transaction client.ReadWriter) error {
			transaction.Set(lockedKey, []byte("lost"))
			return nil
		})
		require.NoError(t, err)
		rollBack()
		isRefused := f.isRefused(lostTimestamp)
		knownbug.ExpectFailure(t, "rollback-accepts-snapshot-near-copy", func(t require.TestingT) { require.True(t, isRefused) })
	})
}
