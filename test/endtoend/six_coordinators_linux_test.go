package endtoend

import (
	"slices"
	"strings"
	"syscall"
	"testing"
)

// The group grows by the steps of the runbook.
func TestSixCoordinatorsServeAfterRebootWhileZoneIsDown(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, 3)
	startProcesses(d.coordinators...)
	first := d.coordinators
	added := d.newProcesses("coordinator", 3)
	for _, coordinator := range added {
		coordinator.name = "added-" + coordinator.name
	}
	d.coordinators = slices.Concat(first, added)
	others := slices.Concat(d.stores, d.workers, d.gateways)
	startProcesses(others...)
	waitUntilReady(slices.Concat(first, others)...)
	d.ingestCrawl(quorumChangeCount)

	startProcesses(added...)
	for _, coordinator := range first {
		coordinator.stop(syscall.SIGTERM)
		coordinator.start()
		waitUntilReady(coordinator)
	}
	waitUntilReady(added...)
	waitUntil(t, "the status shows six voters", func() bool {
		output, err := runCommand(t.Context(), nil, "status", "--endpoint", d.endpoint)
		return err == nil && strings.Contains(output, "The group of 6 tolerates 2 down, and 1 resumed")
	})

	for _, coordinator := range []*process{first[0], added[0], first[1]} {
		coordinator.cutPower()
	}
	first[1].start()
	waitUntilReady(first[1])
	d.ingestCrawl(2 * quorumChangeCount)
	d.requireGeneratedCrawl(t, *seedFlag, 2*quorumChangeCount)
}
