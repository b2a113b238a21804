package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// mayReplaceBlockTombstone reports whether result leaves open if the winner of page replaces the stored
// version. The stores order a reverted page by its revocation, also once a block has deleted it.
func (p *submittedPage) mayReplaceBlockTombstone(result client.SetResult) bool {
	return result.Err == nil && result.Outcome == client.SetSuperseded && p.winner.getColumn() == schema.SourceColumn && !p.winner.IsDeletion()
}

// mayBeRevokedRecord reports whether the winner of page is now in schema.NotModifiedColumn. The stores
// do not compare it with schema.RestoredRecordColumn.
func (p *submittedPage) mayBeRevokedRecord(result client.SetResult) bool {
	return result.Err == nil && result.Outcome != client.SetSuperseded && p.winner.getColumn() == schema.NotModifiedColumn
}

// getRevocationKey returns the cell whose revocation applies to the winner of page.
func (p *submittedPage) getRevocationKey() client.Key {
	if p.winner.getColumn() == schema.NotModifiedColumn {
		return client.Key{Table: schema.PageTable, Row: p.winner.row, Column: schema.RestoredRecordColumn}
	}
	return client.Key{Table: schema.PageTable, Row: p.winner.row, Column: schema.SourceColumn}
}

// needsComparison reports whether header, the start of that cell, may reverse the outcome in the stores.
func (p *submittedPage) needsComparison(header client.Cell) bool {
	if header.Column == schema.SourceColumn {
		return schema.MayPassRevocationOn(header.Value)
	} else if !header.Exists {
		return false
	}
	revokedBefore, headerErr := schema.DecodeFetchTime(header.Value)
	seenAt, err := schema.DecodeFetchTime(p.winner.value)
	return headerErr != nil || err != nil || seenAt < revokedBefore
}

// checkRevocations runs a transaction for each of setResults that needsComparison, and reports the others.
func (s *pageSubmission) checkRevocations(ctx context.Context, setResults []client.SetResult) {
	keys := make([]client.Key, len(setResults))
	var lastCommit client.Timestamp
	for index, result := range setResults {
		keys[index] = s.pages[result.Index].getRevocationKey()
		lastCommit = max(lastCommit, s.index.getReadableTimestamp(result.Timestamp))
	}
	var headers []client.Cell
	err := indexwait.RetryWhileTooOld(ctx, func() error {
		_, err := s.index.cluster.View(ctx, lastCommit, func(reader client.Reader) (err error) {
			headers, err = reader.BatchGetPrefixes(ctx, keys, schema.FixedHeaderBytes)
			return err
		})
		return err
	})
	results := make([]PageResult, 0, len(setResults))
	for index, result := range setResults {
		page := &s.pages[result.Index]
		if err == nil && page.needsComparison(headers[index]) {
			s.transactions.Go(func() { s.writeInTransaction(ctx, page) })
		} else {
			results = page.appendResults(results, PageResult{Timestamp: s.index.getReadableTimestamp(result.Timestamp), IsWritten: result.Outcome == client.SetWritten, Err: err})
		}
	}
	s.report(results)
}
