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

// checkSupersededPages reads the stored headers of setResults, and runs a transaction for each that
// may pass its revocation on. It reports the other pages as not written.
func (s *pageSubmission) checkSupersededPages(ctx context.Context, setResults []client.SetResult) {
	keys := make([]client.Key, len(setResults))
	var lastCommit client.Timestamp
	for index, result := range setResults {
		keys[index] = client.Key{Table: schema.PageTable, Row: s.pages[result.Index].winner.row, Column: schema.SourceColumn}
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
		if err == nil && schema.MayPassRevocationOn(headers[index].Value) {
			s.transactions.Go(func() { s.writeInTransaction(ctx, page) })
		} else {
			results = page.appendResults(results, PageResult{Timestamp: s.index.getReadableTimestamp(result.Timestamp), Err: err})
		}
	}
	s.report(results)
}
