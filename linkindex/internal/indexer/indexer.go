package indexer

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// domainsPerPage is about the number of domains whose totals a page of a batch changes.
const domainsPerPage = 2

// Indexer applies page changes to the views. It is safe for concurrent use.
type Indexer struct {
	metadata *metadata.Cache
	blocks   *blocklist.Cache
	ranking  *ranking.Views
}

// New returns an indexer that computes domains by cache, and enforces blocks.
func New(cache *metadata.Cache, blocks *blocklist.Cache, rankingViews *ranking.Views) *Indexer {
	return &Indexer{metadata: cache, blocks: blocks, ranking: rankingViews}
}

// IndexPages brings the views from the indexed version of each page in rows to
// its source version. It reads those rows and the blocks, and writes only rows that belong
// to one of the pages and counter deltas, so runs on different pages never conflict.
func (x *Indexer) IndexPages(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	if len(rows) > 1 {
		ctx = client.WithBatchReadLimit(ctx, schema.MaxBatchReadBytes)
	}
	cells, err := schema.ReadVersions(ctx, transaction, rows)
	if err != nil {
		return err
	}
	return x.IndexVersions(ctx, transaction, rows, cells)
}

// IndexVersions is IndexPages for cells, a result of schema.ReadVersions.
func (x *Indexer) IndexVersions(ctx context.Context, transaction client.ReadWriter, rows []string, cells []client.Cell) error {
	versionBytes := 0
	for _, cell := range cells {
		versionBytes += len(cell.Value)
	}
	if len(rows) > 1 && versionBytes > schema.MaxBatchVersionBytes {
		return fmt.Errorf("%w: the versions of %d pages have more than %d bytes", client.ErrTooLarge, len(rows), schema.MaxBatchVersionBytes)
	}
	if err := x.metadata.Refresh(ctx); err != nil {
		return err
	}
	rewrittenBytes, err := x.blocks.ApplyBlocks(ctx, schema.ReplacementWriter{ReadWriter: transaction}, cells)
	if err != nil {
		return err
	}
	differ := NewDiffer(transaction, x.metadata.GetDomains())
	differ.reserveDomains(domainsPerPage * len(rows))
	if differ.updates, err = x.ranking.BeginUpdates(ctx, transaction, cells); err != nil {
		return err
	}
	for index, row := range rows {
		if err := differ.IndexPage(row, cells[2*index], cells[2*index+1]); err != nil {
			return fmt.Errorf("index page %s: %w", schema.GetRowURL(row), err)
		}
		if err := schema.CheckBatchWriteBytes(len(rows), rewrittenBytes+differ.writtenBytes+differ.updates.CountBytes()); err != nil {
			return err
		}
	}
	if differ.FlushDomainDeltas(); differ.updates != nil {
		differ.updates.Flush()
	}
	return nil
}
