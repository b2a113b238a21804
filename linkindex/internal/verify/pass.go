package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// scansPerStore is the mean number of requests in flight. It leaves few stores idle
	// although ranges are drawn at random.
	scansPerStore = 6
	// rangesPerShard lets the scan of a few large shards use many cores.
	rangesPerShard = 16
	// maxConcurrentSourceChecks bounds the memory for the pages of checkUnindexedSources.
	maxConcurrentSourceChecks = 16
)

// VerifiedTables is sorted.
var VerifiedTables = append([]string{schema.ClusterMemberTable, schema.ClusterSizeTable, schema.DomainTable, schema.HiddenLinkTable, schema.InlinkTable, schema.PageTable, schema.RedirectTable}, ranking.Tables...)

// runPass is a whole pass.
func (v *Verification) runPass(ctx context.Context, pass scanPass, handleResult func(*rangeResult) error) error {
	if err := v.beginPass(ctx, pass); err != nil {
		return err
	}
	return v.continuePass(ctx, time.Time{}, handleResult)
}

// beginPass has no effect if it fails.
func (v *Verification) beginPass(ctx context.Context, pass scanPass) error {
	var ranges []client.SizedRange
	for _, table := range VerifiedTables {
		tableRanges, err := v.cluster.CutRange(ctx, client.Range{Table: table}, rangesPerShard)
		if err != nil {
			return fmt.Errorf("cut table %s into ranges: %w", table, err)
		}
		ranges = append(ranges, tableRanges...)
	}
	// Neighboring ranges are on one store.
	rand.Shuffle(len(ranges), func(first, second int) { ranges[first], ranges[second] = ranges[second], ranges[first] })
	state := &v.State
	state.Pass, state.PassNumber, state.PendingRanges, state.ScannedRanges = pass, state.PassNumber+1, ranges, nil
	state.Buckets, state.Rows, state.TotalBytes = make([]bucketSum, pass.countBuckets()), nil, 0
	for _, rows := range ranges {
		state.TotalBytes += rows.ByteCount
	}
	return nil
}

// continuePass scans the pending ranges, and passes one result at a time to handleResult.
// After deadline it sends no more requests, except for the first one. If it leaves no
// range pending and succeeds, the results have covered every row exactly once.
func (v *Verification) continuePass(ctx context.Context, deadline time.Time, handleResult func(*rangeResult) error) error {
	state := &v.State
	argument, err := encodeGob(verifyArgument{state.Pass, v.suffixList, v.hasRedirects, v.blocks, v.rankingPhase})
	if err != nil {
		return err
	}
	run := &passRun{
		Verification: v, reduction: v.snapshot.NewReduction(verifyReducer, argument), handleResult: handleResult,
		stateLock: make(chan struct{}, 1), sourceCheckSlots: make(chan struct{}, maxConcurrentSourceChecks),
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(scansPerStore * max(v.cluster.CountStores(), 1))
	for index := range state.PendingRanges {
		group.Go(func() error {
			rows := &state.PendingRanges[index]
			for isFirst := index == 0; !isScanned(*rows) && (isFirst || !hasExpired(deadline)); isFirst = false {
				if err := cmp.Or(context.Cause(groupContext), run.scanFirstRows(groupContext, rows)); err != nil {
					return fmt.Errorf("scan table %s from row %.200q: %w", rows.Table, rows.Start, err)
				}
			}
			return nil
		})
	}
	err = group.Wait()
	state.PendingRanges, state.ScannedRanges = slices.DeleteFunc(state.PendingRanges, isScanned), joinAdjacentRanges(state.ScannedRanges)
	if err == nil && len(state.PendingRanges) == 0 {
		err = checkCoverage(state.ScannedRanges)
	}
	return err
}

func isScanned(rows client.SizedRange) bool { return rows.Table == "" }

// passRun is one call of continuePass.
type passRun struct {
	*Verification
	reduction    *client.Reduction
	handleResult func(*rangeResult) error
	// stateLock is a channel, because a repair holds it across transactions.
	stateLock, sourceCheckSlots chan struct{}
}

// scanFirstRows sends one request, and removes what that has covered from rows.
func (r *passRun) scanFirstRows(ctx context.Context, rows *client.SizedRange) error {
	encoded, scanned, err := r.reduction.ReduceFirstRows(ctx, rows.Range)
	if err != nil {
		return err
	}
	var result rangeResult
	if err := decodeGob(encoded, &result); err != nil {
		return err
	}
	if len(result.UnindexedRows) > 0 {
		var defects []defect
		r.sourceCheckSlots <- struct{}{}
		defects, result.pendingPages, err = r.checkUnindexedSources(ctx, result.UnindexedRows, maxSourceCheckCount)
		if err == nil {
			err = r.checkNotifications(ctx, &result)
		}
		if <-r.sourceCheckSlots; err != nil {
			return err
		}
		result.Defects = append(result.Defects, defects...)
	}
	if err := r.checkRankingRows(ctx, &result); err != nil {
		return err
	}
	r.stateLock <- struct{}{}
	defer func() { <-r.stateLock }()
	if err := r.handleResult(&result); err != nil {
		return err
	}
	r.State.Report.PendingPages += int64(len(result.pendingPages))
	r.State.ScannedRanges = append(r.State.ScannedRanges, scanned.Range)
	if rows.Start, rows.ByteCount = scanned.End, max(rows.ByteCount-scanned.ByteCount, 0); scanned.End == rows.End {
		*rows = client.SizedRange{}
	}
	return nil
}

// joinAdjacentRanges sorts ranges, and joins each with one that starts exactly at its end.
// So both a gap and an overlap leave two ranges in a table.
func joinAdjacentRanges(ranges []client.Range) (joined []client.Range) {
	slices.SortFunc(ranges, func(first, second client.Range) int {
		return cmp.Or(cmp.Compare(first.Table, second.Table), cmp.Compare(first.Start, second.Start))
	})
	for _, rows := range ranges {
		if last := len(joined) - 1; last >= 0 && joined[last].Table == rows.Table && joined[last].End == rows.Start && rows.Start != "" {
			joined[last].End = rows.End
		} else {
			joined = append(joined, rows)
		}
	}
	return joined
}

// checkCoverage requires a result of joinAdjacentRanges to be exactly the whole tables.
func checkCoverage(joined []client.Range) error {
	if !slices.EqualFunc(joined, VerifiedTables, func(rows client.Range, table string) bool { return rows == client.Range{Table: table} }) {
		return fmt.Errorf("the scans did not cover each of the tables %v exactly once: they joined to %d ranges", VerifiedTables, len(joined))
	}
	return nil
}
