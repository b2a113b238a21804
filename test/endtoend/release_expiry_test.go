//go:build unix

package endtoend

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// The gateway expires through package linkindex of v0.4.0, as a Go program of that release does.
func TestRollingUpgradeKeepsRevertedPageFromExpiryOfLateGateway(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	const pageURL = "https://example.com/reverted"
	oldBinary, d := buildPreviousRelease(t), startDeployment(t, 3)
	ingestFetch := func(fetchedAt time.Time) {
		d.runClient(t, strings.NewReader(`{"url":"`+pageURL+`","fetched_at":"`+fetchedAt.Format(time.RFC3339)+`","links":[]}`), "ingest", "-")
	}
	listExpiredPages := func() string {
		output, _ := newCommand(t.Context(), "expire", "--dry-run", "--not-seen-since", time.Now().Add(-24*time.Hour).Format(time.RFC3339), "--endpoint", d.endpoint).CombinedOutput()
		return string(output)
	}
	ingestFetch(time.Now().Add(-48 * time.Hour))
	require.Contains(t, listExpiredPages(), pageURL)
	target := decodeJSON[struct{ Snapshot string }](t, d.runClient(t, nil, "wait")).Snapshot
	ingestFetch(time.Now().Add(10 * time.Hour))
	d.runClient(t, nil, "revert", "--to", target)
	ingestFetch(time.Now())
	require.NotContains(t, listExpiredPages(), pageURL)

	lateGateway := d.gateways[0]
	lateGateway.stop(syscall.SIGTERM)
	lateGateway.binaryPath = oldBinary
	lateGateway.start()
	waitUntilReady(lateGateway)
	require.NotContains(t, listExpiredPages(), pageURL)

	const refusal = "upgrade this gateway or program"
	for _, arguments := range [][]string{{"expire", "--not-seen-since", time.Now().Add(-24 * time.Hour).Format(time.RFC3339)}, {"verify", "--repair"}} {
		output, err := newCommand(t.Context(), append(arguments, "--endpoint", d.endpoint)...).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), refusal)
	}
	require.Contains(t, runEarlierProgram(t, filepath.Dir(oldBinary), "revert", d.joinCoordinatorAddresses(), target), refusal)
	d.runClient(t, nil, "verify")
	page, err := d.gateway.GetPage(t.Context(), pageURL, api.ReadOptions{Fresh: true})
	require.NoError(t, err)
	require.Empty(t, page.DeletionReason)
}
