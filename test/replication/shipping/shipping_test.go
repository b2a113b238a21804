package shipping

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestFollowersInstallFlushesAndCollectionsOfEachLeader(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.overwriteRows(fixture.LeftRow, 8)
		require.Greater(t, f.countStoreEvents(f.leader, "built_flush_bytes"), 20*valueBytes)
		require.Zero(t, f.countStoreEvents(f.followers[0], "built_flush_bytes"))
		f.TransferLeader(fixture.LeftRow, f.followers[0])
		f.overwriteRows(fixture.LeftRow, 8)
		require.Zero(t, f.countStoreEvents(f.followers[1], "built_flush_bytes"))
		require.Greater(t, f.countStoreEvents(f.followers[1], "shipped_bytes"), (48+16)*valueBytes)
		require.Equal(t, 8, f.countStoredValues(f.followers[1]))
		f.requireIdenticalFiles()
		f.requireRowsOn(f.followers[1])
	})
}

// Failure: a follower has truncated its log or dropped its memtable for a file that never arrived.
func TestNewLeaderHasTheWritesWhoseFilesNeverArrived(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		released := make(chan struct{})
		requestCount := f.CountMessages(isFileRequest)
		f.AddFilter(func(m fixture.Message) bool {
			if m.FileChunk != nil {
				<-released
			}
			return false
		})
		f.writeRows(fixture.LeftRow, 8)
		require.EqualValues(t, 2, requestCount.Load())
		f.MarkCrashed(f.leader.Name)
		f.CyclePower(rand.New(rand.NewPCG(1, 1)), f.followers[0])
		startTime := time.Now()
		f.writeRows(fixture.RightRow, 1)
		require.Less(t, time.Since(startTime), 5*time.Second)
		close(released)
		f.CyclePower(rand.New(rand.NewPCG(1, 1)), f.leader)
		for _, follower := range f.followers {
			f.requireRowsOn(follower)
		}
	})
}

func TestFollowersBuildFilesThatAreUnavailable(t *testing.T) {
	t.Parallel()
	for name, isDropped := range map[string]func(fixture.Message) bool{
		"files":     isFileRequest,
		"manifests": func(m fixture.Message) bool { return m.Manifest != nil },
	} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				removeFilter := f.AddFilter(isDropped)
				f.overwriteRows(fixture.LeftRow, 8)
				time.Sleep(30 * time.Second)
				require.Zero(t, f.CountEvents("shipped_bytes"))
				require.Equal(t, 8, f.countStoredValues(f.followers[0]))
				removeFilter()
				time.Sleep(time.Minute)
				f.overwriteRows(fixture.LeftRow, 8)
				require.Positive(t, f.CountEvents("shipped_bytes"))
				f.requireIdenticalFiles()
				f.requireRowsOn(f.followers[0])
			})
		})
	}
}

func TestFollowerOnLowDiskBuildsItsOwnFiles(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		f.followers[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 160 << 20, TotalBytes: 1 << 40})
		time.Sleep(5 * time.Second)
		f.overwriteRows(fixture.LeftRow, 8)
		require.Zero(t, f.countStoreEvents(f.followers[0], "shipped_bytes"))
		require.Equal(t, 8, f.countStoredValues(f.followers[0]))
		f.Workload.VerifyReplicas()
	})
}

func TestFollowerSurvivesPowerLossAtEachStepOfInstallation(t *testing.T) {
	runShippingTest(t, func(_ *testing.T, f *shippingFixture) {
		node, random := f.followers[0], rand.New(rand.NewPCG(1, 1))
		fault := f.AttachDiskFault(node)
		for operationCount := int64(1); operationCount <= 24; operationCount++ {
			time.Sleep(3 * time.Second)
			crashDisk := fault.CutPowerAtOperation(node, operationCount, random)
			f.WaitUntil("the power fails", func() bool {
				f.writeRows(fixture.LeftRow, 2)
				return crashDisk.Load() != nil
			})
			fault.RemoveInjector()
			fixture.RestartWithDisk(node, crashDisk.Load())
		}
		time.Sleep(2 * settleDuration)
		f.requireIdenticalFiles()
		f.requireRowsOn(node)
	})
}

// The files have valid checksums and IDs, as those of a builder that has lost entries.
func TestFollowersRejectFilesThatLackEntries(t *testing.T) {
	t.Parallel()
	for name, falsify := range map[string]func(*pb.ShardManifest){
		"flush": func(m *pb.ShardManifest) {
			if count := len(m.Flushes); count > 1 {
				m.Flushes[count-1].Runs = m.Flushes[count-2].Runs
			}
		},
		"compaction": func(m *pb.ShardManifest) { m.Runs.Runs = m.Runs.Runs[:min(len(m.Runs.Runs), 1)] },
	} {
		t.Run(name, func(t *testing.T) {
			runShippingTest(t, func(t *testing.T, f *shippingFixture) {
				f.AddFilter(func(m fixture.Message) bool {
					if m.Manifest != nil {
						falsify(m.Manifest)
					}
					return false
				})
				f.writeRows(fixture.LeftRow, 16)
				f.requireRowsOn(f.followers[0])
				time.Sleep(5 * time.Second)
				for _, follower := range f.followers {
					require.Equal(t, 1, f.countStoreEvents(follower, "rejected_files"))
				}
			})
		})
	}
}

func TestSplitAndMergeKeepFilesIdentical(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		// A replica may have joined by a snapshot, which its store's next heartbeat reports.
		time.Sleep(2 * timing.StoreHeartbeatInterval)
		initialSnapshotCount := f.CountEvents("snapshots_installed")
		for _, changeRange := range []func(){func() { f.SplitShard(fixture.BoundaryRow) }, func() { f.MergeShards(fixture.LeftRow, fixture.RightRow) }} {
			f.writeRows(fixture.LeftRow, 4)
			f.writeRows(fixture.RightRow, 4)
			changeRange()
			f.overwriteRows(fixture.RightRow, 4)
			f.requireIdenticalFiles()
		}
		require.Equal(t, initialSnapshotCount, f.CountEvents("snapshots_installed"))
		f.requireRowsOn(f.followers[0])
	})
}

// Failure: the leader, which still has both shards, sees no garbage, so the move frees nothing.
func TestFollowerFreesSectionsOfShardThatHasLeft(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		for range 2 {
			f.writeRows(fixture.LeftRow, 4)
			f.writeRows(fixture.RightRow, 48)
		}
		f.collectGarbage()
		f.SplitShard(fixture.BoundaryRow)
		require.Equal(t, 52, f.countStoredValues(f.followers[0]))
		f.MoveReplica(fixture.RightRow, f.followers[0], f.AddStore())
		time.Sleep(settleDuration)
		require.Less(t, f.countStoredValues(f.followers[0]), 20)
		f.CyclePower(rand.New(rand.NewPCG(1, 1)), f.followers[0])
		f.Workload.VerifyReplicas()
	})
}
