//go:build unix

package endtoend

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/migration"
)

func TestRollingUpgradeEndsPartitionedFeedOfPausedGateway(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	const newBinary, feedCount, targetDomain = "", 4, "after-finalize.org"
	oldBinary, d := buildPreviousRelease(t), newDeployment(t, 3)
	oldGateway := d.newProcesses("gateway", 1, "--shutdown-delay=0")[0]
	oldGateway.binaryPath, oldGateway.name = oldBinary, "old-gateway"
	for _, p := range d.coordinators {
		p.binaryPath = oldBinary
	}
	startProcesses(append(d.listProcesses(), oldGateway)...)
	waitUntilReady(append(d.listProcesses(), oldGateway)...)
	for _, p := range d.coordinators {
		p.stop(syscall.SIGTERM)
		p.binaryPath = newBinary
		p.start()
		waitUntilReady(p)
	}
	d.runClient(t, nil, "wait")

	// A feed that is paused before it has pinned its checkpoint is refused. So each partition has
	// several, which are at different points of their intervals.
	var feeds []*bufio.Scanner
	for index := range 2 * feedCount {
		target := fmt.Sprintf("http://%s/v1/changes?views=referring_domains&interval=3s&partition=%d/2", oldGateway.address, index%2+1)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		feeds = append(feeds, bufio.NewScanner(response.Body))
		time.Sleep(200 * time.Millisecond)
	}
	require.NoError(t, oldGateway.command.Process.Signal(syscall.SIGSTOP))
	waitUntil(t, "the upgrade is finalized", func() bool {
		status, err := d.gateway.FinalizeUpgrade(t.Context())
		return err == nil && status.ClusterVersion == migration.MaxClusterVersion
	})
	d.runClient(t, strings.NewReader(`{"url":"https://example.com/","fetched_at":"2020-01-01T00:00:00Z","links":["https://`+targetDomain+`/"]}`), "ingest", "-")
	d.runClient(t, nil, "wait")
	require.NoError(t, oldGateway.command.Process.Signal(syscall.SIGCONT))

	var lines []string
	for _, feed := range feeds {
		for feed.Scan() {
			lines = append(lines, feed.Text())
		}
	}
	output := strings.Join(lines, "\n")
	require.Contains(t, output, "upgrade this gateway")
	require.NotContains(t, output, targetDomain)
}
