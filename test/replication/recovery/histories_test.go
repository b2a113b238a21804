package recovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// A recovery from copies discards what the originals have done since. These tests let the discarded
// history change the cluster in each way, and bring its directories and processes back in each way.

// discardedChanges begin with two shards on the first three stores.
var discardedChanges = map[string]func(f *fixture.Fixture){
	"elections": func(f *fixture.Fixture) {
		for _, store := range f.StoreNodes[:3] {
			f.TransferLeader(fixture.LeftRow, store)
		}
	},
	"split": func(f *fixture.Fixture) { f.SplitShard(fixture.RightRow) },
	"merge": func(f *fixture.Fixture) { f.MergeShards(fixture.LeftRow, fixture.RightRow) },
	"removal of a voter": func(f *fixture.Fixture) {
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[2], f.AddStore())
	},
	"move of a whole shard": func(f *fixture.Fixture) {
		for _, store := range f.StoreNodes[:3] {
			f.MoveReplica(fixture.RightRow, store, f.AddStore())
		}
	},
	"abandoned recovery": func(f *fixture.Fixture) {
		f.Recover(f.StoreNodes...)
		f.MoveReplica(fixture.LeftRow, f.StoreNodes[2], f.AddStore())
	},
}

// startDivergedFixture returns the disks of the stores from before change, and of all nodes from after it.
func startDivergedFixture(t *testing.T, change func(*fixture.Fixture)) (f *fixture.Fixture, copies, originals diskSet) {
	f = fixture.Start(t, clustertest.Options{})
	f.SplitShard(fixture.BoundaryRow)
	setCells(f, "copied")
	f.Workload.VerifyReplicas()
	// The stores record their barriers after a heartbeat.
	f.AdvanceTime(2 * time.Second)
	copies = copyDisks(f.StoreNodes)
	change(f)
	setCells(f, "discarded")
	f.AdvanceTime(2 * time.Second)
	return f, copies, copyDisks(listNodes(f))
}

func setCells(f *fixture.Fixture, value string) {
	f.SetCell(fixture.LeftRow, value)
	f.SetCell(fixture.RightRow, value)
}

func requireCells(f *fixture.Fixture, expected string) {
	f.T.Helper()
	require.Equal(f.T, []string{expected, expected}, []string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
}

// requireHealthyCluster requires that every voter has its replica, and that every node runs and restarts.
func requireHealthyCluster(f *fixture.Fixture, expectedValue string) {
	f.T.Helper()
	f.Workload.VerifyReplicas()
	fixture.StopNodes(listNodes(f))
	fixture.StartNodes(listNodes(f))
	f.Workload.VerifyReplicas()
	requireCells(f, expectedValue)
}

// startOriginals starts each of originals at the address of its store, and then the current disk again.
func startOriginals(f *fixture.Fixture, originals diskSet) {
	f.T.Helper()
	for _, store := range f.StoreNodes {
		if originals[store] == nil {
			continue
		}
		store.Stop()
		current := store.Disk
		originals.startNodes(store)
		require.ErrorContains(f.T, f.WaitForExit(store), "belongs to cluster")
		fixture.RestartWithDisk(store, current)
	}
}

func TestOriginalsAreRefusedAfterRecoveryFromCopies(t *testing.T) {
	t.Parallel()
	for name, change := range discardedChanges {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, copies, originals := startDivergedFixture(t, change)
				copied := f.StoreNodes[:3]
				copies.installDisks(copied...)
				attempt := prepareAttempt(f, copied...)
				// The originals report first, before the new cluster has a replica.
				attempt.startNodes(f.CoordinatorNodes...)
				originals.startNodes(f.StoreNodes...)
				for _, store := range f.StoreNodes {
					require.ErrorContains(t, f.WaitForExit(store), "belongs to cluster")
				}
				attempt.startNodes(f.StoreNodes...)
				f.ConnectClients()
				requireCells(f, "copied")
				setCells(f, "current")
				startOriginals(f, originals)
				startOriginals(f, copies)

				// A later recovery neither mixes the histories, nor has anything against the current one.
				fixture.StopNodes(listNodes(f))
				current := copyDisks(f.StoreNodes)
				originals.installDisks(f.StoreNodes[0])
				_, err := f.RecoverDisks(f.StoreNodes...)
				require.ErrorContains(t, err, "pass only those of one cluster")
				current.installDisks(f.StoreNodes...)
				f.Recover(f.StoreNodes...)
				startOriginals(f, originals)
				requireHealthyCluster(f, "current")
			})
		})
	}
}

// One store is current, and has tombstones and descriptors that the two copies lack.
func TestRecoveryFromCopiesAndCurrentStoreKeepsNewestRows(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string][2]string{
		"elections": {"discarded", "discarded"}, "split": {"discarded", "discarded"}, "merge": {"discarded", "discarded"},
		"removal of a voter": {"copied", "discarded"}, "move of a whole shard": {"discarded", "copied"},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, copies, _ := startDivergedFixture(t, discardedChanges[name])
				copies.installDisks(f.StoreNodes[:2]...)
				f.Recover(f.StoreNodes[:3]...)
				require.Equal(t, expected, [2]string{f.GetCell(fixture.LeftRow), f.GetCell(fixture.RightRow)})
				setCells(f, "current")
				requireHealthyCluster(f, "current")
				// Any one store is then enough for another recovery.
				f.Recover(f.StoreNodes[2])
				requireCells(f, "current")
			})
		})
	}
}

// The copies have run under the former coordinators, which have raised their timestamp limits.
func TestOriginalsAreRefusedAfterCopiesHaveRun(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, copies, originals := startDivergedFixture(t, discardedChanges["elections"])
		f.AdvanceTime(10 * time.Second)
		copies.startNodes(f.StoreNodes...)
		f.AdvanceTime(10 * time.Second)
		for _, store := range f.StoreNodes {
			if store.HasExited() {
				require.ErrorContains(t, store.WaitForExit(), "lacks writes")
			}
		}
		f.Recover(f.StoreNodes...)
		startOriginals(f, originals)
		requireHealthyCluster(f, "copied")
	})
}

// Two originals and a client keep running through the recovery, as if they were paused or cut off.
// The stores have a quorum of the former shards, and reach the new cluster's store at its former address.
func TestRunningOriginalsChangeNothingInNewCluster(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, copies, _ := startDivergedFixture(t, discardedChanges["elections"])
		running, formerClient := slices.Clone(f.StoreNodes[1:]), f.Client
		f.TransferLeader(fixture.LeftRow, running[0])
		transaction, err := formerClient.Begin(f.Ctx)
		require.NoError(t, err)
		reconnect := f.AddFilter(func(m fixture.Message) bool {
			return m.InvolvesNode(f.CoordinatorNodes[0].Name) &&
				(m.InvolvesNode(running[0].Name) || m.InvolvesNode(running[1].Name))
		})
		f.StoreNodes = f.StoreNodes[:1]
		f.AddStoreAs("replacement-1", "")
		f.AddStoreAs("replacement-2", "")
		copies.installDisks(f.StoreNodes[0])
		attempt := prepareAttempt(f, f.StoreNodes[0])
		f.EnableBalancer()
		attempt.startNodes(listNodes(f)...)
		f.ConnectClients()
		requireCells(f, "copied")

		transaction.Set(client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: fixture.PlainColumn},
			[]byte("former"))
		_, err = transaction.Commit(f.NewDeadline(fixture.ElectionDuration))
		require.Error(t, err)
		reconnect()
		for _, store := range running {
			require.ErrorContains(t, f.WaitForExit(store), "belongs to cluster")
		}
		requireHealthyCluster(f, "copied")
	})
}

// Failure: a directory of the attempt stops the former coordinators, or the attempt has changed a former directory.
func TestFormerClusterContinuesAfterAbandonedRecovery(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, _ := startDivergedFixture(t, discardedChanges["elections"])
		fixture.StopNodes(listNodes(f))
		former := copyDisks(listNodes(f))
		f.Recover(f.StoreNodes...)
		setCells(f, "abandoned")
		abandoned := copyDisks(listNodes(f))
		former.startNodes(listNodes(f)...)
		f.ConnectClients()
		startOriginals(f, abandoned)
		requireHealthyCluster(f, "discarded")
	})
}

// Failure: the recovery continues the empty cluster, or counts its stores.
func TestRecoveryAfterEmptyCoordinatorsHaveBegunAnotherCluster(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, _ := startDivergedFixture(t, discardedChanges["elections"])
		fixture.RestartWithDisk(f.CoordinatorNodes[0], vfs.NewCrashableMem())
		for _, store := range f.StoreNodes {
			require.ErrorContains(t, f.WaitForExit(store), "belongs to cluster")
		}
		f.ConnectClients()
		f.GetStoreID(f.AddStore())
		f.Recover(f.StoreNodes...)
		requireHealthyCluster(f, "discarded")
	})
}

// startShardOperations splits, merges and moves the shards of the workload in the background.
func startShardOperations(f *fixture.Fixture, seed uint64) (stop func()) {
	router, random := f.Router, rand.New(rand.NewPCG(seed, 0))
	return f.StartTask(func(ctx context.Context) {
		var operations sync.WaitGroup
		defer operations.Wait()
		operations.Go(func() {
			forcer := &operator.Operator{Router: router, ReplicaCount: 3}
			forcer.ForceMoves(ctx, rand.New(rand.NewPCG(seed, 1)), func(string) {})
		})
		rpc.Repeat(ctx, 50*time.Millisecond, func() {
			digit := 1 + random.IntN(9)
			row, request := fmt.Sprint(digit), fixture.NewSplit(fmt.Sprint(digit))
			if right, err := f.FetchShard(ctx, row); err == nil && bytes.Equal(right.Start, fixture.EncodeRow(row)) {
				row, request = fmt.Sprint(digit-1), fixture.NewMerge(right)
			}
			// A merge of shards on different stores is refused.
			_, _ = router.CallRow(ctx, fixture.EncodeRow(row), request)
		})
	})
}

// Each seed recovers a cluster several times, under a load that splits, merges and moves its shards. The
// coordinators and a minority of each shard are lost, so no commit may be. Directories of earlier clusters return.
func TestSequencesOfRecoveriesKeepEveryCommit(t *testing.T) {
	t.Parallel()
	const stepCount = 3
	for seed := range uint64(2 * *fixture.SeedCount) {
		t.Run(fmt.Sprintf("seed_%d", seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, random := fixture.Start(t, clustertest.Options{StoreCount: 4}), rand.New(rand.NewPCG(seed, 0))
				earlier := diskSet{}
				f.EnableBalancer()
				for range stepCount {
					stopLoad, historyStart := f.Workload.StartLoad(), f.GetHistoryStart()
					stopOperations := startShardOperations(f, random.Uint64())
					time.Sleep(time.Duration(500+random.IntN(3000)) * time.Millisecond)
					for _, index := range random.Perm(len(f.StoreNodes)) {
						f.StoreNodes[index].CutPower(random)
						time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					}
					stopOperations()
					stopLoad()
					if random.IntN(2) == 0 {
						maps.Copy(earlier, copyDisks(f.StoreNodes))
					}
					lostIndex := random.IntN(len(f.StoreNodes))
					plan := f.LoseStores(f.StoreNodes[lostIndex : lostIndex+random.IntN(2)]...)
					require.Greater(t, plan.StartTimestamp, historyStart)
					startOriginals(f, earlier)
					f.Workload.VerifyReplicas()
					f.WaitForVoters(f.StoreNodes...)
				}
			})
		})
	}
}

// The copies precede both splits, or only the second. Failure: a wider copy supplies rows of the current store.
func TestRecoveryFromCopiesOfDifferentAgesKeepsNewestRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const lastRow = fixture.RightRow + "z"
		f := fixture.Start(t, clustertest.Options{})
		copies := diskSet{}
		f.SetCell(lastRow, "first")
		setCells(f, "first")
		for _, store := range f.StoreNodes[:2] {
			copies[store] = f.CopyCurrentDisk(store)
		}
		f.SplitShard(fixture.BoundaryRow)
		setCells(f, "second")
		copies[f.StoreNodes[2]] = f.CopyCurrentDisk(f.StoreNodes[2])
		f.SplitShard(lastRow)
		f.MoveReplica(lastRow, f.StoreNodes[0], f.AddStore())
		f.SetCell(lastRow, "third")
		// The fourth store receives the commit. A transaction of the workload could be lost with the originals.
		f.AdvanceTime(2 * time.Second)

		copies.installDisks(f.StoreNodes[:3]...)
		f.Recover(f.StoreNodes...)
		require.Equal(t, "third", f.GetCell(lastRow))
		requireHealthyCluster(f, "second")
	})
}
