package endtoend

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// One coordinator and one store stay down while the others restart, with no flag and the
// default directory of the restart record.
func TestNodesRestartWhileOthersAreDown(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	d.ingestCrawl(quorumChangeCount)
	d.coordinators[2].stop(syscall.SIGKILL)
	d.stores[2].stop(syscall.SIGKILL)
	running := slices.Concat(d.coordinators[:2], d.stores[:2])
	for _, p := range []*process{d.coordinators[0], d.stores[0]} {
		require.Zero(t, p.stop(syscall.SIGTERM))
		p.start()
		waitUntilReady(running...)
	}
	for _, p := range running {
		p.stop(syscall.SIGKILL)
	}
	startProcesses(running...)
	waitUntilReady(running...)
	d.ingestCrawl(2 * quorumChangeCount)
	d.requireGeneratedCrawl(t, *seedFlag, 2*quorumChangeCount)
}

// requireReportedWait waits until the node's log, readiness and metrics, and the status,
// all have remedy.
func (p *process) requireReportedWait(remedy string) {
	t := p.deployment.t
	// The log can have remedy from an earlier run, so it does not show that this one listens.
	waitUntil(t, p.name+" listens", func() bool { return isAnswering(t.Context(), "http://"+p.monitorAddress+"/metrics") })
	for _, path := range []string{"/readyz", "/metrics"} {
		waitUntil(t, path+" of "+p.name+" has "+remedy, func() bool {
			log, err := os.ReadFile(p.getLogPath())
			if require.NoError(t, err); !strings.Contains(string(log), remedy) {
				return false
			}
			_, body := fetchURL(t, "http://"+p.monitorAddress+path)
			return strings.Contains(body, remedy)
		})
	}
	waitUntil(t, "the status has "+remedy, func() bool {
		output, err := runCommand(t.Context(), nil, "status", "--endpoint", p.deployment.endpoint, "--retry-timeout=1ms")
		return strings.Contains(fmt.Sprint(output, err), remedy)
	})
}

func TestWaitAfterPowerFailureNamesMissingNodeAndCommand(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 3)
	for _, p := range d.listProcesses() {
		p.cutPower()
	}
	running := slices.Concat(d.coordinators[:2], d.stores[:2], d.gateways[:1])
	startProcesses(running...)
	remedy := "--declare-lost " + d.coordinators[2].address + " --accept-data-loss"
	d.coordinators[0].requireReportedWait(remedy)

	for _, coordinator := range d.coordinators[:2] {
		coordinator.stop(syscall.SIGKILL)
		coordinator.start(strings.Fields(remedy)...)
	}
	waitUntilReady(running...)

	// With a gateway that is ready, the wait is part of a whole status. Only store 1 keeps the crawl.
	dataDirectory := d.stores[1].getDataDirectory()
	d.stores[1].cutPower()
	require.NoError(t, os.CopyFS(dataDirectory+".old", os.DirFS(dataDirectory)))
	startProcesses(d.stores[1], d.workers[0])
	d.ingestCrawl(quorumChangeCount)
	for _, store := range d.stores[:2] {
		store.cutPower()
	}
	require.NoError(t, errors.Join(os.RemoveAll(dataDirectory), os.Rename(dataDirectory+".old", dataDirectory)))
	startProcesses(d.stores[1:]...)
	d.stores[1].requireReportedWait("cutwater declare-lost store-1")
	d.stores[0].start()
	waitUntil(t, "the status has no wait", func() bool {
		return len(decodeJSON[api.StatusResponse](t, d.runClient(t, nil, "status")).RecoveryWaits) == 0
	})
}
