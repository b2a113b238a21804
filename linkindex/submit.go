package linkindex

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// maxParallelTies bounds the transactions of one SubmitPages call.
const maxParallelTies = 256

// PageResult is the outcome of SubmitPages for one version.
type PageResult struct {
	// Index is that of the version in the call.
	Index int
	// Timestamp is one at which the version, or one that wins over it, is committed.
	Timestamp client.Timestamp
	// IsWritten reports whether the version became the page's source version.
	IsWritten bool
	// After any error, the version may have been written. It is safe to send again.
	Err error
}

// SubmitPages is WritePages without a transaction: each page is committed on its own, by
// one request, so a shard that is slow or fails affects only its own pages.
//
// report gets one result for each version as soon as it is known, and is called
// concurrently. SubmitPages keeps no version that it has reported, and returns after the
// last. It retries a shard that has no leader until ctx ends.
func (x *Index) SubmitPages(ctx context.Context, versions []Version, report func([]PageResult)) {
	x.SubmitPagesWithOptions(ctx, client.WriteOptions{}, versions, report)
}

// SubmitPagesWithOptions is SubmitPages with options for each write.
func (x *Index) SubmitPagesWithOptions(ctx context.Context, options client.WriteOptions, versions []Version, report func([]PageResult)) {
	if slices.ContainsFunc(versions, Version.hasNotModifiedRecord) {
		x.submitWithNotModifiedRecords(ctx, options, versions, report)
	} else {
		x.submitColumn(ctx, options, versions, report)
	}
}

func listFailedResults(versionCount int, err error) []PageResult {
	results := make([]PageResult, versionCount)
	for index := range results {
		results[index] = PageResult{Index: index, Err: err}
	}
	return results
}

// submitColumn writes versions, which all belong to one column, if their fetch times are later.
func (x *Index) submitColumn(ctx context.Context, options client.WriteOptions, versions []Version, report func([]PageResult)) {
	if len(versions) == 0 {
		return
	}
	column := schema.GetVersionedColumn(versions[0].getColumn())
	_, winners, err := selectWinners(versions)
	if err != nil {
		report(listFailedResults(len(versions), err))
		return
	}
	s := &pageSubmission{index: x, options: options, report: report, pages: groupVersions(versions, winners), tieSlots: make(chan struct{}, maxParallelTies)}
	s.pages = slices.DeleteFunc(s.pages, func(page submittedPage) bool {
		// The stores would let a page replace the version of which it is the blocked form. A revoking record has two cells.
		needsTransaction := schema.MayPassRevocationOn(page.winner.value) || schema.IsRevokingRecord(page.winner.value)
		if needsTransaction {
			s.startTransaction(ctx, page)
		}
		return needsTransaction
	})
	values := make([]client.RowValue, len(s.pages))
	for index, page := range s.pages {
		values[index] = client.RowValue{Row: page.winner.row, Value: page.winner.value}
	}
	if len(values) > 0 {
		x.cluster.SetIfNewerWithOptions(ctx, options, column, values, func(results []client.SetResult) { s.handleResults(ctx, results) })
	}
	s.transactions.Wait()
}

// pageSubmission is one call of SubmitPages.
type pageSubmission struct {
	index        *Index
	options      client.WriteOptions
	report       func([]PageResult)
	pages        []submittedPage
	tieSlots     chan struct{}
	transactions sync.WaitGroup
}

// submittedPage is the versions of one page in a call.
type submittedPage struct {
	winner       Version
	winnerIndex  int
	losers       []Version
	loserIndexes []int
}

// groupVersions returns a page for each of winners, which is a result of selectWinners.
func groupVersions(versions []Version, winners []int) []submittedPage {
	pages := make([]submittedPage, len(winners))
	for index, winnerIndex := range winners {
		pages[index] = submittedPage{winner: versions[winnerIndex], winnerIndex: winnerIndex}
	}
	if len(winners) == len(versions) {
		return pages
	}
	pageByRow := make(map[string]*submittedPage, len(pages))
	for index := range pages {
		pageByRow[pages[index].winner.row] = &pages[index]
	}
	for index, version := range versions {
		if page := pageByRow[version.row]; page.winnerIndex != index {
			page.losers, page.loserIndexes = append(page.losers, version), append(page.loserIndexes, index)
		}
	}
	return pages
}

// appendResults appends the result of each version, given the winner's, and clears p.
func (p *submittedPage) appendResults(results []PageResult, winner PageResult) []PageResult {
	for _, index := range p.loserIndexes {
		results = append(results, PageResult{Index: index, Timestamp: winner.Timestamp, Err: winner.Err})
	}
	winner.Index, *p = p.winnerIndex, submittedPage{}
	return append(results, winner)
}

func (s *pageSubmission) handleResults(ctx context.Context, setResults []client.SetResult) {
	results := make([]PageResult, 0, len(setResults))
	var undecided []client.SetResult
	for _, result := range setResults {
		page := &s.pages[result.Index]
		// A deletion may use the disk reserve only in a transaction, which finds whether its page is stored.
		isRefusedDeletion := page.winner.IsDeletion() && errors.Is(result.Err, client.ErrDiskFull)
		if isRefusedDeletion {
			page.losers = nil
		}
		// A loser may be the version that a block has erased after a revert of this deletion.
		mayHideErasedVersion := result.Err == nil && result.Outcome == client.SetSuperseded && page.winner.IsDeletion() && len(page.losers) > 0
		// A page is safe to write twice, since its tombstone keeps a fetch time.
		if result.Outcome == client.SetUnordered || isRefusedDeletion || errors.Is(result.Err, client.ErrSnapshotTooOld) {
			s.transactions.Go(func() { s.writeInTransaction(ctx, page) })
		} else if page.mayReplaceBlockTombstone(result) || mayHideErasedVersion || page.mayBeRevokedRecord(result) {
			undecided = append(undecided, result)
		} else {
			results = page.appendResults(results, PageResult{Timestamp: s.index.getReadableTimestamp(result.Timestamp), IsWritten: result.Outcome == client.SetWritten, Err: result.Err})
		}
	}
	if len(undecided) > 0 {
		s.transactions.Go(func() { s.checkRevocations(ctx, undecided) })
	}
	s.report(results)
}

// startTransaction writes a page that is not in s.pages.
func (s *pageSubmission) startTransaction(ctx context.Context, page submittedPage) {
	s.transactions.Go(func() { s.writeInTransaction(ctx, &page) })
}

// writeInTransaction compares whole versions. Each page has its own transaction, so
// that a conflict or a corrupt stored version affects no other.
func (s *pageSubmission) writeInTransaction(ctx context.Context, page *submittedPage) {
	s.tieSlots <- struct{}{}
	defer func() { <-s.tieSlots }()
	versions := append([]Version{page.winner}, page.losers...)
	result, err := s.index.writeVersions(ctx, s.options, versions)
	results := page.appendResults(nil, PageResult{Timestamp: result.Timestamp, IsWritten: err == nil && result.IsWritten[0], Err: err})
	for index := range len(versions) - 1 {
		results[index].IsWritten = err == nil && result.IsWritten[index+1]
	}
	s.report(results)
}
