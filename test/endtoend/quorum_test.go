//go:build unix

package endtoend

import (
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/node"
)

// quorumChangeCount is the length of the crawl before a failure, and again after it.
const quorumChangeCount = 1000

type recoveredRanges struct {
	Ranges []struct {
		Start       string `json:"start"`
		SourceStore string `json:"source_store"`
	} `json:"ranges"`
}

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

func (d *deployment) recoverShards(flags ...string) (string, error) {
	return runCommand(d.t.Context(), nil, append([]string{"recover-shards", "--json", "--coordinators", d.joinCoordinatorAddresses()}, flags...)...)
}

// waitForReplication returns once every shard has three replicas, all on live stores.
func (d *deployment) waitForReplication() {
	waitUntil(d.t, "every shard has three replicas", func() bool {
		status := d.getStatus()
		return !slices.ContainsFunc(status.Stores, func(store admin.StoreStatus) bool { return store.State != "live" }) &&
			!slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return !shard.Available || len(shard.Replicas) != 3 })
	})
}

func (d *deployment) formatRebuildClusterFlag() string {
	identity, err := node.ReadIdentity(d.stores[0].getDataDirectory())
	require.NoError(d.t, err)
	return fmt.Sprintf("--rebuild-cluster-id=%x", identity.ClusterId)
}

func (p *process) deleteData() {
	p.stop(syscall.SIGKILL)
	require.NoError(p.deployment.t, os.RemoveAll(p.getDataDirectory()))
}

func TestRecoverShardsAfterLossOfTwoStores(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	d.ingestCrawl(quorumChangeCount)
	// The survivor then has every commit, so that the test can expect an exact result.
	d.runClient(t, nil, "verify", "--replicas")
	_, err := d.recoverShards("--accept-data-loss")
	require.ErrorContains(t, err, "every shard has a majority")

	lost := d.stores[1:]
	for _, store := range lost {
		require.NoError(t, store.command.Process.Signal(syscall.SIGSTOP))
	}
	_, err = d.recoverShards("--accept-data-loss")
	require.ErrorContains(t, err, "must answer or be declared lost")
	// A gateway that starts now cannot open the index, and must still take the declaration.
	d.gateways[0].stop(syscall.SIGKILL)
	d.gateways[0].start()
	d.declareLost(lost...)
	_, err = d.recoverShards("--accept-data-loss")
	require.ErrorContains(t, err, "may only be slow")

	for _, store := range lost {
		store.stop(syscall.SIGKILL)
	}
	plan, err := d.recoverShards()
	require.ErrorContains(t, err, "nothing was changed; --accept-data-loss")
	require.NotEmpty(t, decodeJSON[recoveredRanges](t, plan).Ranges)
	result, err := d.recoverShards("--accept-data-loss")
	require.NoError(t, err)
	for _, recovered := range decodeJSON[recoveredRanges](t, result).Ranges {
		require.Equal(t, "store-1", recovered.SourceStore, recovered.Start)
	}
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)

	for _, store := range lost {
		store.start()
		store.requireFailure("shards were recovered without store")
		store.deleteData()
		store.start()
	}
	d.waitForReplication()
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
	for _, store := range d.stores[1:] {
		store.deleteData()
	}
	startProcesses(d.stores...)
	waitUntilReady(d.stores[1:]...)
	waitUntil(t, "the survivor answers", func() bool {
		plan, _ := d.recoverShards()
		return plan != ""
	})
	_, err := d.recoverShards("--accept-data-loss")
	require.NoError(t, err)
	d.runClient(t, nil, "verify", "--repair")
	d.ingestCrawl(changeCount)
	d.requireGeneratedCrawl(t, *seedFlag, changeCount)
}

func TestRebuildOfCoordinatorsAfterLossOfMajority(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	d.ingestCrawl(quorumChangeCount)
	rebuildFlag, clusterFlag := "--rebuild-from="+d.joinCoordinatorAddresses(), d.formatRebuildClusterFlag()
	first, survivor := d.coordinators[0], d.coordinators[2]
	first.deleteData()
	first.start("--accept-data-loss", rebuildFlag)
	first.requireFailure("is running; a rebuild is only for")

	d.coordinators[1].deleteData()
	survivor.stop(syscall.SIGKILL)
	survivor.start("--accept-data-loss", rebuildFlag)
	survivor.requireFailure("a rebuild needs an empty data directory")
	require.NoError(t, os.Rename(survivor.getDataDirectory(), survivor.getDataDirectory()+".former"))
	for _, coordinator := range d.coordinators {
		coordinator.start("--accept-data-loss", rebuildFlag, clusterFlag, "--rebuild-store-count=3")
	}
	// No other process restarts.
	waitUntilReady(d.coordinators...)
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)

	survivor.stop(syscall.SIGTERM)
	survivor.start("--data-dir", survivor.getDataDirectory()+".former")
	survivor.requireFailure("belongs to cluster")
	survivor.start()
	d.ingestCrawl(2 * quorumChangeCount)
	d.requireGeneratedCrawl(t, *seedFlag, 2*quorumChangeCount)
}

func TestRebuildOfCoordinatorsAtNewAddressesStopsFormerGroup(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3, "--split-bytes=4MiB")
	d.ingestCrawl(quorumChangeCount)
	former, formerAddresses := d.coordinators, d.joinCoordinatorAddresses()
	d.coordinators = d.newProcesses("coordinator", 3)
	for _, coordinator := range d.coordinators {
		coordinator.name += "-new"
	}
	d.coordinators[0].start("--accept-data-loss", "--rebuild-from", formerAddresses)
	d.coordinators[0].requireFailure("is running; a rebuild is only for")

	for _, p := range slices.Concat(former, d.listProcesses()) {
		p.stop(syscall.SIGKILL)
	}
	// One member with the flag is enough.
	d.coordinators[0].start("--accept-data-loss", "--rebuild-from", formerAddresses, d.formatRebuildClusterFlag(), "--rebuild-store-count=3")
	startProcesses(d.listProcesses()[1:]...)
	waitUntilReady(d.listProcesses()...)
	d.requireGeneratedCrawl(t, *seedFlag, quorumChangeCount)

	current := d.coordinators
	d.coordinators = former
	startProcesses(former...)
	d.coordinators = current
	// Each leader exits, until no quorum is left.
	waitUntil(t, "two former coordinators exit", func() bool {
		return len(slices.DeleteFunc(slices.Clone(former), (*process).hasExited)) <= 1
	})
	former[slices.IndexFunc(former, (*process).hasExited)].requireFailure("has replaced this one")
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
