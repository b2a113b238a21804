//go:build unix

package endtoend

import (
	"archive/zip"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

// previousReleaseCommit is that of v0.4.0.
const previousReleaseCommit = "07d2e145"

// buildPreviousRelease returns the path of a binary that it has built from the repository's history.
func buildPreviousRelease(t *testing.T) string {
	if exec.Command("git", "-C", moduleRoot, "cat-file", "-e", previousReleaseCommit).Run() != nil {
		t.Skipf("the checkout lacks commit %s", previousReleaseCommit)
	}
	content, err := exec.Command("git", "-C", moduleRoot, "archive", "--format=zip", previousReleaseCommit).Output()
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	binaryPath := filepath.Join(directory, "cutwater")
	output, err := exec.Command("go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-pgo=off", "-o", binaryPath, "./cmd/cutwater").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestRollingUpgradeFromPreviousReleaseFailsNoRequest(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	go func() { _, _ = buildBinary() }() // newCommand reports the error.
	const newBinary = ""
	oldBinary, d := buildPreviousRelease(t), newDeployment(t, 3, "--split-bytes=4MiB")
	for _, p := range d.listProcesses() {
		p.binaryPath = oldBinary
	}
	startProcesses(d.listProcesses()...)
	waitUntilReady(d.listProcesses()...)
	f := &upgradeFixture{deployment: d, load: newBalancedLoad(d)}
	clients, loadContext := f.load.startClients(t.Context())
	f.loadContext = loadContext
	t.Cleanup(func() { _ = clients.Wait() }) // The test's context has ended by then.

	f.beginPhase("upgrade")
	f.restartWithBinary(newBinary, syscall.SIGTERM, d.listProcesses()...)
	require.EqualValues(t, migration.FirstClusterVersion, decodeJSON[admin.UpgradeStatus](t, d.runClient(t, nil, "upgrade", "status")).ClusterVersion)

	f.beginPhase("rollback")
	f.restartWithBinary(oldBinary, syscall.SIGTERM, d.listProcesses()...)

	// One gateway and one worker keep the old release.
	f.beginPhase("finalize")
	f.restartWithBinary(newBinary, syscall.SIGTERM, slices.Concat(d.stores, d.coordinators, d.workers[:1], d.gateways[:1])...)
	f.stopOldGateway()
	waitUntil(t, "the upgrade is finalized", func() bool {
		status, err := d.gateway.FinalizeUpgrade(t.Context())
		return err == nil && status.ClusterVersion == migration.MaxClusterVersion && status.PendingShardCount == 0
	})

	f.beginPhase("late nodes")
	f.startWithBinary(oldBinary, d.gateways[1])
	f.restartWithBinary(newBinary, syscall.SIGTERM, d.workers[1], d.gateways[1])
	f.load.isStopping.Store(true)
	require.NoError(t, clients.Wait())
	d.requireGeneratedCrawl(t, *seedFlag, f.load.claimedCount.Load())
}

// runEarlierProgram builds testdata/programName in moduleDirectory, and returns its output.
func runEarlierProgram(t *testing.T, moduleDirectory, programName string, arguments ...string) string {
	require.NoError(t, os.CopyFS(filepath.Join(moduleDirectory, programName), os.DirFS(filepath.Join("testdata", programName))))
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"run", "-C", moduleDirectory, "-trimpath", "-buildvcs=false", "./" + programName}, arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// The gateway reads through package linkindex of v0.4.0, as a Go program of that release does.
func TestRollingUpgradeKeepsLastSeenTimeOfLateGateway(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	const unseenURL, seenURL = "https://example.com/unseen", "https://example.com/seen"
	oldBinary, d := buildPreviousRelease(t), startDeployment(t, 3)
	ingestLines := func(day, fields string, urls ...string) {
		for _, url := range urls {
			d.runClient(t, strings.NewReader(`{"url":"`+url+`","fetched_at":"2020-01-`+day+`T00:00:00Z",`+fields+`}`), "ingest", "-")
		}
	}
	takeSnapshot := func() string { return decodeJSON[struct{ Snapshot string }](t, d.runClient(t, nil, "wait")).Snapshot }
	requireRestoredTimes := func() {
		for url, expected := range map[string]time.Time{unseenURL: {}, seenURL: time.Date(2020, 1, 3, 0, 0, 0, 0, time.UTC)} {
			page, err := d.gateway.GetPage(t.Context(), url, api.ReadOptions{Fresh: true})
			require.NoError(t, err)
			require.Equal(t, expected, page.LastSeenAt, url)
		}
	}
	ingestLines("01", `"links":[]`, unseenURL, seenURL)
	ingestLines("03", `"not_modified":true`, seenURL)
	target := takeSnapshot()
	ingestLines("09", `"not_modified":true`, unseenURL, seenURL)
	beforeRevert := takeSnapshot()
	d.runClient(t, nil, "revert", "--to", target)
	ingestLines("09", `"not_modified":true`, unseenURL, seenURL)
	afterRevert := takeSnapshot()
	requireRestoredTimes()

	lateGateway := d.gateways[0]
	lateGateway.stop(syscall.SIGTERM)
	lateGateway.binaryPath = oldBinary
	lateGateway.start()
	waitUntilReady(lateGateway)
	requireRestoredTimes()
	for _, arguments := range [][]string{
		{"watch", "--views", "referring_domains", "--partition=2/2", "--since", beforeRevert, "--until", afterRevert},
		{"export", "--output-dir", t.TempDir()},
		{"revert", "--to", beforeRevert},
	} {
		output, err := newCommand(t.Context(), append(arguments, "--endpoint", d.endpoint)...).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "upgrade this gateway")
	}
	events := runEarlierProgram(t, filepath.Dir(oldBinary), "pagefeed", d.joinCoordinatorAddresses(), beforeRevert, afterRevert)
	require.Contains(t, events, unseenURL)
	require.Contains(t, events, `"last_seen_at":"2020-01-03T00:00:00Z"`)
	require.NotContains(t, events, "2020-01-09")
	// This record ties with the restored one.
	ingestLines("03", `"not_modified":true`, seenURL)
	requireRestoredTimes()

	d.runClient(t, nil, "block", seenURL)
	tombstone, err := d.gateway.GetPage(t.Context(), seenURL, api.ReadOptions{Fresh: true})
	require.NoError(t, err)
	require.Equal(t, "blocked", tombstone.DeletionReason)
	require.Empty(t, tombstone.ContentHash)
	require.False(t, tombstone.Pending)
}
