package verify

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ErrInvalidCheckpoint reports a checkpoint that Verification.EncodeCheckpoint did not return.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint of a verification")

// Verification is a run of Verify that can be interrupted, and continued by another
// process. It is not safe for concurrent use.
//
// Its first pass digests all rows. While the buckets that differ have too many rows to
// hold in memory, another pass digests only those, at a finer resolution. The last pass
// then collects their rows.
type Verification struct {
	cluster          *client.Client
	snapshot         *client.Snapshot
	releasePin       func()
	suffixList       []byte
	hasRedirects     bool
	rankingPhase     ranking.Phase
	domains          *domain.Resolver
	blocks           []blocklist.BlockStatus
	maxCollectedRows int64
	State            State
}

// State is the content of a checkpoint.
type State struct {
	CreationTimestamp client.Timestamp
	Report            Report
	// LinkCount is the number of recomputed links.
	LinkCount int64
	// RankingProcessed is the watermark of the second stage's own queue.
	RankingProcessed client.Timestamp
	RankingRowCount  int64
	// NotifiedThrough is a timestamp up to which each pending page must have a notification.
	NotifiedThrough client.Timestamp

	PassNumber int
	Pass       scanPass
	TotalBytes int64
	// Buckets or Rows has the results of ScannedRanges.
	PendingRanges []client.SizedRange
	ScannedRanges []client.Range
	Buckets       []bucketSum
	Rows          []sideRow
}

// VerificationProgress describes an unfinished verification.
type VerificationProgress struct {
	Snapshot client.Timestamp
	// Pass is 1, or greater while differences are being located.
	Pass int
	// Fraction estimates how much of the pass is complete.
	Fraction float64
	// RowCounts has the rows that the first pass has read.
	RowCounts RowCounts
}

// BeginVerification starts a verification at a new snapshot.
func (x *Verifier) BeginVerification(ctx context.Context) (*Verification, error) {
	if err := x.metadata.RefreshInCurrentHistory(ctx); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	progress, err := x.getProgressInCurrentHistory(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify: read watermark: %w", err)
	}
	rankingProgress, err := x.getRankingProgress(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify: read the progress of the ranking views: %w", err)
	}
	// A timestamp allocated now is above the commits that both results account for.
	timestamp, err := x.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	v, err := x.openVerification(ctx, State{CreationTimestamp: x.metadata.GetCreationTimestamp(), Report: Report{Snapshot: timestamp, Processed: progress.Processed}, RankingProcessed: rankingProgress.Processed})
	if err != nil {
		return nil, err
	}
	// Only a restore or a recovery loses a notification, and a backfill stands for those that it has yet to write.
	if !progress.IsBackfilling {
		v.State.NotifiedThrough = min(x.cluster.GetHistoryStart(), progress.Stable)
	}
	if err := cmp.Or(v.checkRankingPhase(ctx), v.beginPass(ctx, scanPass{hashFilter{Seed: rand.Uint64(), Prefixes: []uint64{0}}, firstBucketBits})); err != nil {
		v.Close()
		return nil, fmt.Errorf("verify: %w", err)
	}
	return v, nil
}

// ResumeVerification continues from a result of EncodeCheckpoint.
func (x *Verifier) ResumeVerification(ctx context.Context, checkpoint []byte) (*Verification, error) {
	var state State
	encoded := checkpoint[min(len(checkpoint), sha256.Size):]
	if !bytes.Equal(checkpoint, prependChecksum(encoded)) {
		return nil, fmt.Errorf("%w: its checksum does not match", ErrInvalidCheckpoint)
	}
	if err := cmp.Or(decodeGob(encoded, &state), state.Pass.validate()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	if len(state.Buckets) != state.Pass.countBuckets() {
		return nil, fmt.Errorf("%w: it has %d buckets, expected %d", ErrInvalidCheckpoint, len(state.Buckets), state.Pass.countBuckets())
	}
	if err := x.metadata.RefreshInCurrentHistory(ctx); err != nil {
		return nil, fmt.Errorf("verify: %w", err)
	}
	if creation := x.metadata.GetCreationTimestamp(); state.CreationTimestamp != creation {
		return nil, fmt.Errorf("%w: the checkpoint is of index %s, not of index %s", client.ErrSnapshotTooOld, state.CreationTimestamp, creation)
	}
	return x.openVerification(ctx, state)
}

func (x *Verifier) openVerification(ctx context.Context, state State) (*Verification, error) {
	v := &Verification{cluster: x.cluster, domains: x.metadata.GetDomains(), State: state, maxCollectedRows: defaultMaxCollectedRows}
	var suffixList client.Cell
	var err error
	if v.snapshot, err = x.cluster.NewSnapshotAt(ctx, state.Report.Snapshot); err == nil {
		suffixList, err = v.snapshot.Get(ctx, schema.SuffixListKey)
	}
	if v.suffixList = suffixList.Value; err == nil {
		v.blocks, err = blocklist.ListBlocks(ctx, v.snapshot)
	}
	if err == nil {
		v.hasRedirects, err = schema.IsRedirectViewComplete(ctx, v.snapshot)
	}
	var rankingState ranking.State
	if err == nil {
		rankingState, err = ranking.ReadState(ctx, v.snapshot)
	}
	if v.rankingPhase = rankingState.Phase; err == nil {
		v.releasePin, err = v.snapshot.Pin(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("verify: open snapshot %s: %w", state.Report.Snapshot, err)
	}
	return v, nil
}

// Close releases the pin of the snapshot.
func (v *Verification) Close() { v.releasePin() }

// EncodeCheckpoint returns the argument of ResumeVerification.
func (v *Verification) EncodeCheckpoint() ([]byte, error) {
	encoded, err := encodeGob(&v.State)
	return prependChecksum(encoded), err
}

func prependChecksum(content []byte) []byte {
	checksum := sha256.Sum256(content)
	return append(checksum[:], content...)
}

// GetProgress returns the progress at the end of the last RunUntil.
func (v *Verification) GetProgress() VerificationProgress {
	var pendingBytes int64
	for _, rows := range v.State.PendingRanges {
		pendingBytes += rows.ByteCount
	}
	return VerificationProgress{v.State.Report.Snapshot, v.State.PassNumber, 1 - float64(pendingBytes)/float64(max(v.State.TotalBytes, 1)), v.State.Report.RowCounts}
}

// RunUntil returns the report, or nil soon after deadline unless that is zero. Each call
// makes progress, and one that fails loses none.
func (v *Verification) RunUntil(ctx context.Context, deadline time.Time) (*Report, error) {
	for {
		isComplete, err := false, v.continuePass(ctx, deadline, v.addResult)
		if err == nil && len(v.State.PendingRanges) == 0 {
			isComplete, err = v.finishPass(ctx)
		}
		switch report := &v.State.Report; {
		case err != nil:
			return nil, fmt.Errorf("verify: snapshot %s: %w", report.Snapshot, err)
		case isComplete:
			slices.SortFunc(report.Differences, func(a, b Difference) int {
				return cmp.Or(cmp.Compare(a.View, b.View), cmp.Compare(a.Row, b.Row))
			})
			return report, nil
		case hasExpired(deadline):
			return nil, nil
		}
	}
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (v *Verification) addResult(result *rangeResult) error {
	state := &v.State
	if !state.Pass.collectsRows() && len(result.Buckets) != len(state.Buckets) {
		return fmt.Errorf("a digest has %d buckets, expected %d", len(result.Buckets), len(state.Buckets))
	}
	for index, sum := range result.Buckets {
		state.Buckets[index].addSum(sum)
	}
	state.Rows, state.LinkCount = append(state.Rows, result.Rows...), state.LinkCount+result.LinkCount
	state.RankingRowCount += result.RankingRowCount
	state.Report.RowCounts.addCounts(result.RowCounts)
	for _, found := range result.Defects {
		state.Report.addDifference(found.Difference)
	}
	return nil
}

var errUnrepeatableDifference = errors.New("row digests differ, but another scan of the same snapshot found no differing row")

// finishPass completes the report, or begins the next pass.
func (v *Verification) finishPass(ctx context.Context) (isComplete bool, err error) {
	pass, report := &v.State.Pass, &v.State.Report
	if pass.collectsRows() {
		collector := newRowCollector(&pass.Filter)
		replayRows(v.State.Rows, collector)
		rows := collector.listDifferingRows()
		if len(rows) == 0 {
			return false, errUnrepeatableDifference
		}
		for _, row := range rows {
			report.addDifference(row.describe())
		}
		return true, nil
	}
	filter := v.selectDifferingBuckets()
	if len(filter.Prefixes) > MaxDifferences {
		filter.Prefixes, report.IsTruncated = filter.Prefixes[:MaxDifferences], true
	}
	switch {
	case len(filter.Prefixes) == 0 && pass.isFirst():
		return true, nil
	case len(filter.Prefixes) == 0:
		return false, errUnrepeatableDifference
	case v.needsRefinement(filter):
		return false, v.beginPass(ctx, newRefinementPass(filter))
	default:
		return false, v.beginPass(ctx, scanPass{Filter: filter})
	}
}

func (v *Verification) selectDifferingBuckets() hashFilter {
	return (&digest{&v.State.Pass.Filter, v.State.Pass.BucketBits, v.State.Buckets}).selectDifferingBuckets()
}

// needsRefinement reports whether filter selects too many rows, and longer prefixes would select fewer.
func (v *Verification) needsRefinement(filter hashFilter) bool {
	return filter.estimateRowCount(v.estimateRowCount()) > max(v.maxCollectedRows, int64(len(filter.Prefixes)))
}

func newRefinementPass(filter hashFilter) scanPass {
	return scanPass{filter, min(uint(bits.Len(uint(maxBucketCount/len(filter.Prefixes)))-1), 64-filter.PrefixBits)}
}

// estimateRowCount bounds the rows that either side of the first pass named.
func (v *Verification) estimateRowCount() int64 {
	counts := v.State.Report.RowCounts
	// A recomputed link can name three rows that are not stored, and a page three.
	return 3*(v.State.LinkCount+counts.Pages) + counts.Inlinks + counts.InlinkCounts + 2*counts.Clusters + counts.Domains + v.State.RankingRowCount
}
