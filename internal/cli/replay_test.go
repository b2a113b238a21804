package cli

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/knownbug"
)

// These tests run "Replaying lost commits" of docs/operations/recovery.md. A row that a job omits,
// and that gets no later write, has the state of a shard which has lost that job and those writes.

const intactURL, lostURL, addedURL = "https://intact.example/", "https://lost.example/", "https://added.example/"

func startReplicatedIndex(t *testing.T) testSystem {
	system := startSystem(t, clustertest.Options{StoreCount: 3})
	system.startWorker(t)
	return system
}

// recoverShardsWithoutLoss begins a new history in which the surviving store has every commit.
func (s testSystem) recoverShardsWithoutLoss(t *testing.T) {
	s.requireSuccess(t, "verify", "--replicas")
	s.cluster.Recover(s.cluster.StoreNodes[2])
}

// runCommandAcrossRecovery delays the command's requests for path until beforeRecovery and a recovery have run.
func (s testSystem) runCommandAcrossRecovery(t *testing.T, path string, beforeRecovery func(), arguments ...string) commandResult {
	isStarted, isRecovered := make(chan struct{}), make(chan struct{})
	notifyStart := sync.OnceFunc(func() { close(isStarted) })
	proxy := s.interceptRequests(t, path, func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		notifyStart()
		select {
		case <-isRecovered:
			forward.ServeHTTP(response, request)
		case <-t.Context().Done():
		}
	})
	results := make(chan commandResult, 1)
	go func() { results <- proxy.runCommand(t, arguments...) }()
	<-isStarted
	beforeRecovery()
	s.recoverShardsWithoutLoss(t)
	close(isRecovered)
	return <-results
}

func TestRepeatedRevertKeepsSurvivingCommits(t *testing.T) {
	t.Parallel()
	const laterTarget, laterFields = "https://later.example/", `"links":["https://later.example/"]`
	system := startReplicatedIndex(t)
	system.indexLines(t, formatDatedLine(intactURL, 1, goodFields), formatDatedLine(lostURL, 1, goodFields))
	target, _ := system.writeBackup(t)
	badLines := []string{formatDatedLine(intactURL, 2, badFields), formatDatedLine(lostURL, 2, badFields), formatDatedLine(lostURL+"spam", 2, badFields)}
	system.indexLines(t, append(badLines, formatDatedLine(lostURL, 9, `"not_modified":true`))...)
	original := []string{"--from-backup", target, "--url-prefix", intactURL}
	start := system.requireRevert(t, [4]int64{1}, original...).Snapshot
	laterLines := []string{formatDatedLine(intactURL, 3, laterFields), formatDatedLine(addedURL, 3, laterFields)}
	system.indexLines(t, append(laterLines, formatDatedLine(intactURL, 8, `"not_modified":true`))...)
	system.recoverShardsWithoutLoss(t)

	refusal := system.runCommand(t, append([]string{"revert"}, original...)...).requireExitCode(t, exitFailure).stderr
	require.Contains(t, refusal, "--committed-through")
	require.Contains(t, refusal, "of its last run without that flag")
	require.Contains(t, refusal, start.Timestamp().String())
	// The second run must find that the first is complete.
	for _, limit := range []string{start.String(), start.Timestamp().String()} {
		system.requireRevert(t, [4]int64{1, 1, 2}, "--from-backup", target, "--committed-through", limit)
	}
	system.requireSuccess(t, "verify", "--repair")
	system.indexLines(t, slices.Concat(badLines, laterLines, []string{formatDatedLine(lostURL, 3, laterFields)})...)
	require.Zero(t, system.getCount(t, spamTarget))
	require.EqualValues(t, 3, system.getCount(t, laterTarget))
	// Only the later not-modified record still counts.
	require.ElementsMatch(t, []string{addedURL, lostURL}, strings.Fields(system.requireSuccess(t, "expire", "--not-seen-since", "2020-01-05", "--dry-run").stdout))
}

func TestRepeatedExpiryKeepsSurvivingCommits(t *testing.T) {
	t.Parallel()
	system := startReplicatedIndex(t)
	system.indexLines(t, formatDatedLine(lostURL, 1, badFields))
	start := system.takeSnapshot(t).Timestamp().Time().Add(time.Millisecond)
	require.Eventually(t, func() bool {
		return time.Now().After(start) && system.takeSnapshot(t).Timestamp().Time().After(start)
	}, time.Minute, time.Millisecond)
	system.indexLines(t, formatDatedLine(intactURL, 2, goodFields))
	system.recoverShardsWithoutLoss(t)

	system.requireSuccess(t, "verify", "--repair")
	system.indexLines(t, formatDatedLine(intactURL, 2, goodFields), formatDatedLine(addedURL, 2, goodFields))
	expiry := []string{"expire", "--not-seen-since", "2020-01-05", "--run-id", "replay"}
	require.Equal(t, lostURL+"\n", system.requireSuccess(t, append(expiry, "--committed-through", start.Format(time.RFC3339Nano))...).stdout)
	require.Contains(t, system.runCommand(t, expiry...).requireExitCode(t, exitUsage).stderr, "has the commit limit")
	require.Zero(t, system.getCount(t, spamTarget))
	require.EqualValues(t, 2, system.getCount(t, goodTarget))
}

func TestInvalidCommitLimitIsRefused(t *testing.T) {
	t.Parallel()
	source, restored := startIndex(t), startIndex(t)
	source.indexLines(t, goodCrawl...)
	beforeRestore := source.getSnapshot(t)
	directory, _ := source.writeBackup(t)
	restored.requireSuccess(t, "restore", "--input-dir", directory)
	for limit, expectedMessage := range map[string]string{
		beforeRestore: "after a restore, pass no limit", "9000000000000000000": "is in the future",
		"0": "expected a snapshot", "1970-01-01T00:00:00Z": "expected a snapshot", "2999-01-01T00:00:00Z": "expected a snapshot",
	} {
		for _, command := range [][]string{{"revert", "--from-backup", directory}, {"expire", "--not-seen-since", "2020-01-05"}} {
			require.Contains(t, restored.runCommand(t, append(command, "--committed-through", limit)...).requireExitCode(t, exitUsage).stderr, expectedMessage)
		}
	}
}

// The index writes its suffix list again if a recovery has lost it.
func TestCommitLimitIsAcceptedAfterSecondRecovery(t *testing.T) {
	t.Parallel()
	system := startReplicatedIndex(t)
	system.indexLines(t, formatDatedLine(lostURL, 1, badFields))
	start := system.takeSnapshot(t).Timestamp()
	system.indexLines(t, formatDatedLine(intactURL, 2, goodFields))
	system.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "suffix_list", Column: "v"}, domain.GetDefaultSuffixList())
	})
	system.recoverShardsWithoutLoss(t)
	require.Equal(t, lostURL+"\n", system.requireSuccess(t, "expire", "--not-seen-since", "2020-01-05", "--committed-through", start.String()).stdout)
}

func TestRepeatedRevertPrintsStartOfFirstRun(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, goodCrawl...)
	target, _ := gateway.writeBackup(t)
	start := gateway.requireRevert(t, [4]int64{}, "--from-backup", target).Snapshot
	output := gateway.requireSuccess(t, "revert", "--from-backup", target, "--restart", "--committed-through", start.String()).stdout
	require.Regexp(t, "first run +"+start.Timestamp().String()+" ", output)
}

// The record of the job may be lost, and a rerun without the limit would then begin a new revert.
func TestRevertInterruptedByRecoveryPrintsCommitLimit(t *testing.T) {
	t.Parallel()
	system := startReplicatedIndex(t)
	system.indexLines(t, formatDatedLine(lostURL, 1, goodFields))
	target, _ := system.writeBackup(t)
	system.indexLines(t, formatDatedLine(lostURL, 2, badFields))
	ingestLaterCrawl := func() { system.indexLines(t, formatDatedLine(addedURL, 3, goodFields)) }
	result := system.runCommandAcrossRecovery(t, "/v1/revert/pages", ingestLaterCrawl, "revert", "--from-backup", target)

	advice := result.requireExitCode(t, exitFailure).stderr
	require.Contains(t, advice, "Replaying lost commits")
	flags := regexp.MustCompile(`--restart --committed-through \d+`).FindString(advice)
	require.NotEmpty(t, flags, advice)
	system.requireRevert(t, [4]int64{1, 0, 1}, append(strings.Fields(flags), "--from-backup", target)...)
	require.EqualValues(t, 2, system.getCount(t, goodTarget))
}

// listExpiredPagesAfterReplay repeats the lost revert of a future-dated record, and replays the correct record that had followed it.
func listExpiredPagesAfterReplay(t *testing.T, hasCommitLimit bool) string {
	formatRecord := func(seenAt time.Time) string {
		return fmt.Sprintf(`{"url":%q,"fetched_at":%q,"not_modified":true}`, lostURL, seenAt.Format(time.RFC3339Nano))
	}
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(lostURL, 1, goodFields))
	target, _ := gateway.writeBackup(t)
	gateway.indexLines(t, formatRecord(time.Now().Add(time.Hour)))
	start := gateway.requireRevert(t, [4]int64{1}, "--from-backup", target, "--dry-run").Snapshot
	seenAt := start.Timestamp().Time().Add(time.Millisecond)
	require.Eventually(t, func() bool {
		return time.Now().After(seenAt) && gateway.requireRevert(t, [4]int64{1}, "--from-backup", target, "--dry-run").Snapshot.Timestamp().Time().After(seenAt)
	}, time.Minute, time.Millisecond)
	flags := []string{"--from-backup", target, "--restart"}
	if hasCommitLimit {
		flags = append(flags, "--committed-through", start.String())
	}
	gateway.requireRevert(t, [4]int64{1}, flags...)
	gateway.indexLines(t, formatRecord(seenAt))
	return gateway.requireSuccess(t, "expire", "--not-seen-since", "2020-01-05", "--dry-run").stdout
}

func TestRepeatedRevertCountsReplayedRecordAsSeen(t *testing.T) {
	t.Parallel()
	require.Empty(t, listExpiredPagesAfterReplay(t, true))
}

// A restored index refuses the commit limit.
func TestRepeatedRevertWithoutLimitCountsReplayedRecordAsSeen(t *testing.T) {
	t.Parallel()
	expiredURLs := listExpiredPagesAfterReplay(t, false)
	knownbug.ExpectFailure(t, "revert-after-restore-hides-replayed-fetches", func(t require.TestingT) { require.Empty(t, expiredURLs) })
}

// A worker does the same to a recovered page that was unindexed, before the operator can repeat the revert.
func TestRepeatedRevertUndoesPageRewrittenByBlock(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatDatedLine(lostURL, 1, goodFields))
	target, _ := gateway.writeBackup(t)
	gateway.indexLines(t, formatDatedLine(lostURL, 2, badFields))
	start := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "block", spamTarget)
	gateway.requireSuccess(t, "revert", "--from-backup", target, "--committed-through", start)
	goodCount := gateway.getCount(t, goodTarget)

	gateway.requireSuccess(t, "revert", "--from-backup", target, "--url-prefix", lostURL)
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget), "a revert without the limit restores the page")
	knownbug.ExpectFailure(t, "repeated-job-keeps-page-rewritten-since", func(t require.TestingT) { require.EqualValues(t, 1, goodCount) })
}
