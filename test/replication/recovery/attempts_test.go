package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/recovery"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const dataDirectory, outputDirectory = "/data", "/output"

// diskSet has a copy of the disk of each node.
type diskSet map[*clustertest.Node]*vfs.MemFS

func listNodes(f *fixture.Fixture) []*clustertest.Node {
	return slices.Concat(f.CoordinatorNodes, f.StoreNodes)
}

func copyDisks(nodes []*clustertest.Node) diskSet {
	disks := diskSet{}
	for _, node := range nodes {
		disks[node] = node.CopyDisk()
	}
	return disks
}

// installDisks stops nodes, and gives them new copies of their disks in d.
func (d diskSet) installDisks(nodes ...*clustertest.Node) {
	for _, node := range nodes {
		node.Stop()
		node.Disk, node.Memory = d[node].CrashClone(vfs.CrashCloneCfg{}), vfs.NewMem()
	}
}

func (d diskSet) startNodes(nodes ...*clustertest.Node) {
	d.installDisks(nodes...)
	fixture.StartNodes(nodes)
}

// prepareAttempt stops all nodes, and returns the disks of a new cluster from survivors. The nodes keep their own.
func prepareAttempt(f *fixture.Fixture, survivors ...*clustertest.Node) diskSet {
	fixture.StopNodes(listNodes(f))
	former := copyDisks(listNodes(f))
	_, err := f.RecoverDisks(survivors...)
	require.NoError(f.T, err)
	defer former.installDisks(listNodes(f)...)
	return copyDisks(listNodes(f))
}

func planRecovery(f *fixture.Fixture, store *clustertest.Node, seed uint64) *pb.RecoveryPlan {
	report, err := recovery.Inspect(f.Ctx, store.Disk, dataDirectory)
	require.NoError(f.T, err)
	plan, err := recovery.NewPlan([]*pb.StoreReport{report}, f.Coordinators(), seed)
	require.NoError(f.T, err)
	return plan
}

// startStoppedFixture returns one stopped store, with run files and with entries after its checkpoints.
func startStoppedFixture(t *testing.T) (*fixture.Fixture, *clustertest.Node) {
	f := fixture.Start(t, clustertest.Options{StoreCount: 1})
	f.Workload.CommitTransactions(3)
	f.SplitShard(fixture.BoundaryRow)
	f.Workload.CommitTransactions(3)
	fixture.StopNodes(listNodes(f))
	return f, f.StoreNodes[0]
}

// Each write of apply in turn is the first that a power loss prevents.
func TestApplySurvivesPowerLossAtEveryWrite(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, store := startStoppedFixture(t)
		plan, random, errPowerLoss := planRecovery(f, store, 1), rand.New(rand.NewPCG(1, 1)), errors.New("power loss")
		coordinator, former := f.CoordinatorNodes[0], copyDisks(f.StoreNodes)
		for writeLimit, isComplete := 0, false; !isComplete; writeLimit++ {
			former.installDisks(store)
			writeCount := 0
			disk := errorfs.Wrap(store.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpLock {
					return nil
				}
				isLink := operation.Kind == errorfs.OpLink
				require.False(t, strings.HasPrefix(operation.Path, dataDirectory) && !isLink, "apply changes %s", operation.Path)
				if writeCount++; writeCount > writeLimit {
					return errPowerLoss
				}
				return nil
			}))
			isComplete = recovery.ApplyToStore(f.Ctx, disk, plan, dataDirectory, outputDirectory) == nil
			store.CutPower(random)
			if !isComplete {
				require.NoError(t, recovery.ApplyToStore(f.Ctx, store.Disk, plan, dataDirectory, outputDirectory))
			}
			require.NoError(t, store.Disk.RemoveAll(dataDirectory))
			require.NoError(t, store.Disk.Rename(outputDirectory, dataDirectory))
			report, err := recovery.Inspect(f.Ctx, store.Disk, dataDirectory)
			require.NoError(t, err)
			require.Len(t, report.Replicas, 2, "after a power loss at write %d: %v", writeLimit, report.Warnings)
		}
		coordinator.Disk = vfs.NewCrashableMem()
		require.NoError(t, recovery.ApplyToCoordinator(coordinator.Disk, plan, coordinator.Address, dataDirectory))
		fixture.StartNodes(listNodes(f))
		f.ConnectClients()
		f.Workload.VerifyData()
	})
}

func TestApplyRefusesOtherDirectories(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, store := startStoppedFixture(t)
		plan, otherPlan := planRecovery(f, store, 1), planRecovery(f, store, 2)
		apply := func(plan *pb.RecoveryPlan, path string) error {
			return recovery.ApplyToStore(f.Ctx, store.Disk, plan, dataDirectory, path)
		}
		require.NoError(t, apply(plan, outputDirectory))
		files := store.Disk.String()
		require.NoError(t, apply(plan, outputDirectory))
		require.ErrorContains(t, apply(otherPlan, outputDirectory), "belongs to another node")
		require.ErrorContains(t, apply(plan, dataDirectory), "belongs to another node")
		require.ErrorContains(t, apply(plan, "/"), "use an empty directory")
		require.Equal(t, files, store.Disk.String())
		require.ErrorContains(t, recovery.ApplyToStore(f.Ctx, store.Disk, plan, outputDirectory, "/other"),
			"without a report")

		// A concurrent call holds the lock.
		require.NoError(t, store.Disk.MkdirAll("/other", 0o700))
		lock, err := store.Disk.Lock("/other/LOCK")
		require.NoError(t, err)
		require.ErrorContains(t, apply(plan, "/other"), "in use by another process")
		require.NoError(t, lock.Close())

		fixture.StartNodes(listNodes(f))
		f.Workload.VerifyData()
		require.ErrorContains(t, apply(plan, "/other"), "must be stopped")
		store.Stop()
		require.ErrorContains(t, apply(plan, "/other"), "differs from its report")
	})
}

func TestStoreRefusesIncompleteDirectory(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, store := startStoppedFixture(t)
		require.NoError(t, store.Disk.Rename("/data/IDENTITY", "/data/IDENTITY.pending"))
		store.Start()
		require.ErrorContains(t, f.WaitForExit(store), "recover apply again")
	})
}

// Failure: the cluster commits on one disk, or nothing names what it waits for.
func TestRecoveredClusterServesOnlyOnceItsShardsAreReplicated(t *testing.T) {
	t.Parallel()
	for expectedRemedy, survivorCount := range map[string]int{"start empty stores": 1, "plan the recovery again": 3} {
		t.Run(expectedRemedy, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				f.Workload.VerifyReplicas()
				f.EnableBalancer()
				attempt, routes := prepareAttempt(f, f.StoreNodes[:survivorCount]...), http.NewServeMux()
				f.CoordinatorNodes[0].MonitorRoutes = routes
				attempt.startNodes(f.CoordinatorNodes[0], f.StoreNodes[0])
				f.ConnectClients()
				_, err := f.Router.AllocateTimestamp(f.NewDeadline(fixture.ElectionDuration))
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Contains(t, fmt.Sprint(admin.New(f.Client).ListRecoveryWaits(f.Ctx)), expectedRemedy)
				for path, prefix := range map[string]string{
					"/metrics": "cutwater_recovery_waiting_replicas", "/readyz": "warning: ",
				} {
					response := httptest.NewRecorder()
					routes.ServeHTTP(response, httptest.NewRequestWithContext(f.Ctx, http.MethodGet, path, nil))
					require.Regexp(t, prefix+".*"+expectedRemedy, response.Body.String())
				}

				attempt.startNodes(f.StoreNodes[1:]...)
				f.Workload.VerifyData()
				require.Empty(t, admin.New(f.Client).ListRecoveryWaits(f.Ctx))
				// The wait does not return with an outage and a new leader.
				fixture.StopNodes(f.StoreNodes[1:])
				f.CoordinatorNodes[0].MonitorRoutes = nil
				fixture.RestartWithDisk(f.CoordinatorNodes[0], f.CoordinatorNodes[0].Disk)
				require.NotEmpty(t, f.GetStatus().Shards)
				require.NotContains(t, fmt.Sprint(admin.New(f.Client).ListRecoveryWaits(f.Ctx)), "recovered shards")
			})
		})
	}
}

// The directories of a plan that is applied again are old copies, which precede every commit of their nodes.
func TestPlanThatIsAppliedAgainLosesNoCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		storeCount    int
		selectNodes   func(*fixture.Fixture) []*clustertest.Node
		expectedError string
	}{
		"two of three stores":       {3, func(f *fixture.Fixture) []*clustertest.Node { return f.StoreNodes[:2] }, ""},
		"two of three coordinators": {3, func(f *fixture.Fixture) []*clustertest.Node { return f.CoordinatorNodes[:2] }, ""},
		"the only store": {1, func(f *fixture.Fixture) []*clustertest.Node {
			return f.StoreNodes
		}, "lacks writes"},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: test.storeCount})
				attempt := prepareAttempt(f, f.StoreNodes...)
				attempt.startNodes(listNodes(f)...)
				f.ConnectClients()
				f.Workload.VerifyReplicas()
				shardID, nodes := f.AllocateShardID(), test.selectNodes(f)
				f.AdvanceTime(time.Second)
				attempt.startNodes(nodes...)
				if test.expectedError != "" {
					require.ErrorContains(t, f.WaitForExit(nodes[0]), test.expectedError)
					return
				}
				f.Workload.VerifyReplicas()
				require.Greater(t, f.AllocateShardID(), shardID)
			})
		})
	}
}
