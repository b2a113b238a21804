//go:build unix

package endtoend

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

var upgradeFlag = flag.Bool("upgrade", false, "run the rolling upgrade, which builds a second binary")

const (
	oldVersion = migration.MaxClusterVersion
	newVersion = oldVersion + 1
)

// gatedChange is a change to how a shard applies its log: from newVersion on, it ignores the removal
// of the observer "gated". Replicas that disagreed on the version would keep different notifications.
var gatedChange = []struct{ path, oldText, newText string }{
	{"internal/protocol/migration/versions.go",
		fmt.Sprint("\tDirectoryVersion    = ", oldVersion), fmt.Sprint("\tDirectoryVersion = ", newVersion)},
	{"internal/store/replica/apply.go", "case *pb.Command_RemoveObserver:", fmt.Sprintf(`case *pb.Command_RemoveObserver:
		if a.state.ClusterVersion >= %d && effect.RemoveObserver.Observer == "gated" {
			return nil
		}`, newVersion)},
}

// buildNextRelease returns the path of a binary with gatedChange.
func buildNextRelease(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, change := range gatedChange {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), change.oldText), "occurrences of %q in %s", change.oldText, change.path)
		replacements[path] = filepath.Join(directory, filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), change.oldText, change.newText, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "cutwater")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-overlay", overlayPath, "-o", binaryPath, moduleRoot+"/cmd/cutwater").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// upgradeFixture is a deployment under a load that retries no request.
type upgradeFixture struct {
	*deployment
	load        *balancedLoad
	loadContext context.Context
	phases      []string
}

func (f *upgradeFixture) beginPhase(phase string) {
	require.NoError(f.t, context.Cause(f.loadContext), "after the phases %q", f.phases)
	f.phases = append(f.phases, phase)
	f.load.setPhase(phase)
}

// restartWithBinary restarts one process at a time. An empty binaryPath selects the old release.
func (f *upgradeFixture) restartWithBinary(binaryPath string, signal syscall.Signal, processes ...*process) {
	for _, p := range processes {
		p.stop(signal)
		f.startWithBinary(binaryPath, p)
	}
}

func (f *upgradeFixture) startWithBinary(binaryPath string, processes ...*process) {
	for _, p := range processes {
		p.binaryPath = binaryPath
		p.start()
		waitUntilReady(p)
		if index := slices.Index(f.gateways, p); index >= 0 {
			waitUntil(f.t, "the load balancer uses "+p.name, func() bool { return f.load.isHealthy[index].Load() || f.loadContext.Err() != nil })
		}
	}
}

func (f *upgradeFixture) requireFinalizeRefusal(message string) {
	// The leader notices the change of a node within its polling interval.
	waitUntil(f.t, "finalize is refused with "+message, func() bool {
		_, err := f.gateway.FinalizeUpgrade(f.t.Context())
		require.Error(f.t, err)
		return strings.Contains(err.Error(), message)
	})
}

// stopOldGateway stops the second gateway, which makes finalize fail. It returns once the
// coordinators list no running gateway of the old release.
func (f *upgradeFixture) stopOldGateway() {
	f.requireFinalizeRefusal(": gateway ")
	f.gateways[1].stop(syscall.SIGTERM)
	waitUntil(f.t, "no running gateway has the old release", func() bool {
		status := decodeJSON[admin.UpgradeStatus](f.t, f.runClient(f.t, nil, "upgrade", "status"))
		return !slices.ContainsFunc(status.Nodes, func(node admin.NodeBuild) bool {
			return node.Role == "gateway" && node.IsRunning && node.MaxClusterVersion == status.ClusterVersion
		})
	})
}

func (f *upgradeFixture) waitUntilListedAsDown(name string) {
	waitUntil(f.t, name+" is listed as down", func() bool {
		status := decodeJSON[admin.UpgradeStatus](f.t, f.runClient(f.t, nil, "upgrade", "status"))
		require.EqualValues(f.t, oldVersion, status.ClusterVersion)
		return slices.ContainsFunc(status.Nodes, func(node admin.NodeBuild) bool { return node.Name == name && !node.IsRunning })
	})
}

// isGatedChangeActive also leaves a notification on each replica that has the change active.
func (f *upgradeFixture) isGatedChangeActive() bool {
	ctx, subscription := f.t.Context(), client.Subscription{Observer: "gated", Table: "gated", Column: "column"}
	cluster, err := client.Open(client.Config{Coordinators: strings.Split(f.joinCoordinatorAddresses(), ",")})
	require.NoError(f.t, err)
	defer cluster.Close()
	require.NoError(f.t, cluster.Subscribe(ctx, subscription))
	_, err = cluster.Update(ctx, func(transaction client.ReadWriter) error {
		transaction.Set(client.Key{Table: subscription.Table, Row: "row", Column: subscription.Column}, []byte("value"))
		return nil
	})
	require.NoError(f.t, err)
	require.NoError(f.t, cluster.Unsubscribe(ctx, subscription.Observer))
	progress, _ := cluster.GetProgress(ctx, subscription) // It fails for a removed observer.
	require.Equal(f.t, progress.Backlog > 0, cluster.GetClusterVersion() == newVersion)
	return progress.Backlog > 0
}

// With -v it logs the latencies of each phase.
func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	go func() { _, _ = buildBinary() }() // newCommand reports the error.
	const oldBinary = ""
	newBinary, d := buildNextRelease(t), startDeployment(t, 3, "--split-bytes=4MiB")
	f := &upgradeFixture{deployment: d, load: newBalancedLoad(d)}
	clients, loadContext := f.load.startClients(t.Context())
	f.loadContext = loadContext
	t.Cleanup(func() { _ = clients.Wait() }) // The test's context has ended by then.

	f.beginPhase("upgrade")
	f.restartWithBinary(newBinary, syscall.SIGTERM, slices.Concat(d.coordinators, d.stores, d.workers[:1], d.gateways[:1])...)
	require.False(t, f.isGatedChangeActive())

	f.beginPhase("rollback")
	f.restartWithBinary(oldBinary, syscall.SIGKILL, d.stores[0], d.coordinators[0], d.workers[0])
	f.restartWithBinary(oldBinary, syscall.SIGTERM, d.stores[1], d.coordinators[1])
	f.requireFinalizeRefusal(fmt.Sprint("store store-2 supports only version ", oldVersion))
	require.False(t, f.isGatedChangeActive())

	f.beginPhase("outage")
	f.restartWithBinary(newBinary, syscall.SIGTERM, d.stores[1], d.coordinators[1], d.workers[0])
	lateStore, lateCoordinator := d.stores[0], d.coordinators[0]
	lateStore.stop(syscall.SIGKILL)
	lateCoordinator.stop(syscall.SIGTERM)
	oldDirectory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(lateCoordinator.getDataDirectory())))
	f.waitUntilListedAsDown(lateStore.name)
	f.requireFinalizeRefusal("coordinator " + lateCoordinator.address + " is down")
	f.restartWithBinary(newBinary, syscall.SIGTERM, lateCoordinator)

	// One gateway and one worker keep the old release.
	f.beginPhase("finalize")
	f.stopOldGateway()
	startTime := time.Now()
	status := decodeJSON[admin.UpgradeStatus](t, d.runClient(t, nil, "upgrade", "finalize"))
	t.Logf("finalize took %s", time.Since(startTime))
	f.startWithBinary(oldBinary, d.gateways[1])
	require.EqualValues(t, newVersion, status.ClusterVersion)
	require.Zero(t, status.PendingShardCount)
	require.True(t, f.isGatedChangeActive())

	f.beginPhase("late nodes")
	lateStore.start()
	lateStore.requireFailure("upgrade this node")
	f.restartWithBinary(newBinary, syscall.SIGTERM, lateStore)
	for _, p := range []*process{d.stores[1], lateCoordinator} {
		p.stop(syscall.SIGTERM)
		p.binaryPath = oldBinary
		p.start()
		p.requireFailure(fmt.Sprint("has format version ", newVersion))
	}
	require.NoError(t, os.RemoveAll(lateCoordinator.getDataDirectory()))
	require.NoError(t, os.Rename(oldDirectory, lateCoordinator.getDataDirectory()))
	lateCoordinator.start()
	lateCoordinator.requireFailure("upgrade this node")
	f.restartWithBinary(newBinary, syscall.SIGTERM, d.stores[1], lateCoordinator)

	f.load.isStopping.Store(true)
	require.NoError(t, clients.Wait())
	for _, phase := range f.phases {
		f.load.logDurations(t, phase)
	}
	d.requireGeneratedCrawl(t, *seedFlag, f.load.claimedCount.Load())
}
