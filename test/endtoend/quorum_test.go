//go:build unix

package endtoend

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// quorumChangeCount is the length of the crawl before a failure, and again after it.
const quorumChangeCount = 1000

func (d *deployment) ingestCrawl(changeCount int64) {
	pipeGeneratedChanges(d.t, *seedFlag, changeCount, func(changes io.Reader) { d.runClient(d.t, changes, "ingest", "-") })
	d.runClient(d.t, nil, "wait")
}

func (d *deployment) getStatus() *admin.Status {
	return decodeJSON[api.StatusResponse](d.t, d.runClient(d.t, nil, "status")).Cluster
}

// declareLost waits until the coordinator has noticed that each store is silent.
func (d *deployment) declareLost(stores ...*process) {
	for _, store := range stores {
		waitUntil(d.t, store.name+" is declared lost", func() bool {
			_, err := runCommand(d.t.Context(), nil, "declare-lost", store.name, "--endpoint", d.endpoint)
			if err != nil {
				require.ErrorContains(d.t, err, "is running")
			}
			return err == nil
		})
	}
}

// waitForReplication returns once every shard has three replicas, all on live stores.
func (d *deployment) waitForReplication() {
	waitUntil(d.t, "every shard has three replicas", func() bool {
		status := d.getStatus()
		return !slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool { return store.State != "live" }) &&
			!slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return !shard.Available || len(shard.Replicas) != 3 })
	})
}

func (p *process) deleteData() {
	p.stop(syscall.SIGKILL)
	require.NoError(p.deployment.t, os.RemoveAll(p.getDataDirectory()))
}

// planRecovery stops the coordinators and stores, and returns the result of "recover plan" for survivors.
func (d *deployment) planRecovery(survivors []*process, flags ...string) (plan string, err error) {
	for _, p := range slices.Concat(d.coordinators, d.stores) {
		p.stop(syscall.SIGKILL)
	}
	arguments := append([]string{"recover", "plan", "--coordinators", d.joinCoordinatorAddresses()}, flags...)
	for _, store := range survivors {
		report, err := runCommand(d.t.Context(), nil, "recover", "inspect", "--data-dir", store.getDataDirectory())
		require.NoError(d.t, err)
		arguments = append(arguments, d.writeFile(report))
	}
	return runCommand(d.t.Context(), nil, arguments...)
}

func (d *deployment) writeFile(content string) (path string) {
	path = filepath.Join(d.t.TempDir(), "file.json")
	require.NoError(d.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// recoverCluster follows the manual. The workers and gateways keep running. Each former directory
// gets the suffix ".former".
func (d *deployment) recoverCluster(survivors ...*process) {
	plan, err := d.planRecovery(survivors, "--accept-data-loss")
	require.NoError(d.t, err)
	planPath, nodes := d.writeFile(plan), slices.Concat(d.coordinators, d.stores)
	for _, p := range nodes {
		path, source := p.getDataDirectory(), "--coordinator="+p.address
		require.NoError(d.t, errors.Join(os.MkdirAll(path, 0o700), os.Rename(path, path+".former")))
		if p.role == "store" {
			source = "--data-dir=" + path + ".former"
		}
		if p.role != "store" || slices.Contains(survivors, p) {
			_, err := runCommand(d.t.Context(), nil, "recover", "apply", "--plan", planPath, source, "--output-dir", path)
			require.NoError(d.t, err)
		}
	}
	startProcesses(nodes...)
	waitUntil(d.t, "the new cluster serves", func() bool {
		_, err := runCommand(d.t.Context(), nil, "wait", "--timeout=5s", "--endpoint", d.endpoint)
		return err == nil
	})
}

// requireFormerDirectoriesAreRefused starts each node on its former directory, and then on the current one.
func requireFormerDirectoriesAreRefused(nodes ...*process) {
	for _, p := range nodes {
		p.stop(syscall.SIGTERM)
		p.start("--data-dir", p.getDataDirectory()+".former")
		p.requireFailure("belongs to cluster")
		p.start()
		waitUntilReady(p)
	}
}

func TestRecoveryAfterLossOfTwoStores(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	d.ingestCrawl(quorumChangeCount)
	// The survivor then has every commit, so that the test can expect an exact result.
	d.runClient(t, nil, "verify", "--replicas")
	// A store that is only paused still has its lock.
	require.NoError(t, d.stores[1].command.Process.Signal(syscall.SIGSTOP))
	_, err := runCommand(t.Context(), nil, "recover", "inspect", "--data-dir", d.stores[1].getDataDirectory())
	require.ErrorContains(t, err, "must be stopped")

	plan, err := d.planRecovery(d.stores[:1])
	require.Empty(t, plan)
	for _, expected := range []string{"NO QUORUM", "Stores without a report: store-", "--accept-data-loss prints"} {
		require.ErrorContains(t, err, expected)
	}
	d.recoverCluster(d.stores[0])
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)
	d.waitForReplication()
	requireFormerDirectoriesAreRefused(d.stores[:2]...)
	d.ingestCrawl(2 * quorumChangeCount)
	d.requireGeneratedCrawl(t, *seedFlag, 2*quorumChangeCount)
	d.runClient(t, nil, "verify", "--replicas")
}

// The survivor stops in the middle of transactions, and misses many more.
func TestRepairAndReplayAfterRecoveryFromStaleStore(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	background := d.startLoad(t, *seedFlag, 0)
	background.waitForProgress(t, quorumChangeCount)
	d.stores[0].stop(syscall.SIGKILL)
	background.waitForProgress(t, quorumChangeCount)
	changeCount := background.stopLoad(t)
	d.recoverCluster(d.stores[0])
	d.runClient(t, nil, "verify", "--repair")
	d.ingestCrawl(changeCount)
	d.requireGeneratedCrawl(t, *seedFlag, changeCount)
}

func TestRecoveryAfterLossOfCoordinators(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	d.ingestCrawl(quorumChangeCount)
	d.coordinators[0].deleteData()
	d.coordinators[1].deleteData()
	d.recoverCluster(d.stores...)
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)
	requireFormerDirectoriesAreRefused(d.coordinators[2])
	d.ingestCrawl(2 * quorumChangeCount)
	d.requireGeneratedCrawl(t, *seedFlag, 2*quorumChangeCount)
}

func TestDeclarationsEndTheWaitOfRestartedReplicas(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	d.ingestCrawl(quorumChangeCount)
	for _, p := range d.listProcesses() {
		p.cutPower()
	}
	for _, coordinator := range d.coordinators[:2] {
		coordinator.start("--accept-data-loss", "--declare-lost", d.coordinators[2].address)
	}
	running := slices.Concat(d.stores[:2], d.workers, d.gateways)
	startProcesses(running...)
	waitUntilReady(d.coordinators[:2]...)
	d.declareLost(d.stores[2])
	waitUntilReady(running...)
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)

	// Both may still return.
	startProcesses(d.coordinators[2], d.stores[2])
	waitUntilReady(d.coordinators[2], d.stores[2])
	d.waitForReplication()
}
