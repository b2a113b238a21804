package indexer

import (
	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Deriver writes the views of pages that have no indexed version, for one batch of an initial load.
// Its writes depend only on its arguments. Call Flush after the last page.
type Deriver struct{ differ *Differ }

// NewDeriver returns a deriver that reads nothing from writer.
func NewDeriver(writer client.ReadWriter, domains *domain.Resolver, hasRankingViews bool) Deriver {
	differ := NewDiffer(writer, domains)
	if differ.inlinks = schema.NewGroupingInlinkWriter(writer); hasRankingViews {
		differ.updates = ranking.NewImportedUpdates(writer)
	}
	return Deriver{differ}
}

// AddPage makes source the indexed version of its page.
func (d Deriver) AddPage(source client.Cell) error {
	if d.differ.updates != nil {
		ranking.MarkPageCounted(d.differ.transaction, source.Row)
	}
	return d.differ.IndexPage(source.Row, source, client.Cell{})
}

// CountBytes estimates the size of the writes for the links so far.
func (d Deriver) CountBytes() int { return d.differ.writtenBytes + d.differ.updates.CountBytes() }

// Flush writes the links and the totals of the pages.
func (d Deriver) Flush() {
	d.differ.inlinks.FlushGroups()
	if d.differ.FlushDomainDeltas(); d.differ.updates != nil {
		d.differ.updates.Flush()
	}
}
