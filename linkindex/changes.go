package linkindex

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ErrInvalidFilter reports a filter that cannot apply to a selected view.
var ErrInvalidFilter = errors.New("invalid filter")

// LinkChangeKind says what happened to a link.
type LinkChangeKind int

// The kinds of a link's change.
const (
	// LinkAdded is a link that did not exist at the start of the interval.
	LinkAdded LinkChangeKind = iota
	// LinkChanged is a link that exists at both ends, and was written in between.
	LinkChanged
	// LinkRemoved is a link that exists only at the start. It has no anchor or flags.
	LinkRemoved
)

// LinkChange is what happened to one link.
type LinkChange struct {
	Kind                   LinkChangeKind
	Target, Source, Anchor []byte
	Rel                    crawl.Rel
	// OldAnchor and OldRel are those at the start of the interval, unless Kind is LinkAdded.
	OldAnchor []byte
	OldRel    crawl.Rel
}

// ChangeViews is a set of views, each named after its field of ChangeHandlers.
type ChangeViews uint8

// The views of a ChangeQuery.
const (
	LinkChanges ChangeViews = 1 << iota
	CountChanges
	ClusterChanges
	DomainChanges
	PageChanges
	FeatureChanges
	DomainLinkChanges
	ReferrerCountChanges
)

// ChangeQuery selects changes to the views.
type ChangeQuery struct {
	Views ChangeViews
	// Domain, a result of Index.GetDomain, or URLPrefix, a normalized URL, restricts
	// links and counts by their target and pages by their URL. Neither applies to
	// clusters, and only Domain applies to domains.
	Domain, URLPrefix string
	// Partition selects links and counts by a hash of their target, and other rows by a hash
	// of their key. All changes of one domain's row are in one partition.
	Partition client.Partition
	// ReadsTotals passes the new totals to OnCount and OnDomain, at the cost of one
	// point read each. Otherwise they are zero.
	ReadsTotals bool
}

func (q *ChangeQuery) hasView(views ChangeViews) bool { return q.Views&views != 0 }

// ChangeHandlers receive the changes. Each view of the query must have a handler.
type ChangeHandlers struct {
	// The arguments of OnLink and OnCount are valid only during the call, and must not be modified.
	OnLink  func(*LinkChange) error
	OnCount func(target []byte, delta, total int64) error
	// OnCluster gets the new state of a cluster whose members or their declarations changed.
	// Size is zero if none is left.
	OnCluster func(Cluster) error
	OnDomain  func(delta, total DomainSummary) error
	// OnPage gets the new indexed version of a page. A page that Repair has removed is of
	// crawl.KindDeleted, and has no fetch time.
	OnPage func(*crawl.Change) error
	// These get each row of a ranking view whose values have changed. They are zero if the row is gone.
	OnFeatures      func(Features) error
	OnDomainLink    func(DomainLink) error
	OnReferrerCount func(ReferrerCount) error
}

// Validate returns the error that VisitChanges would return for the filter.
func (q *ChangeQuery) Validate() error {
	filter := Filter{q.Domain, q.URLPrefix}
	err := filter.Validate()
	if err == nil && q.hasView(ClusterChanges) {
		_, err = filter.getRange(schema.ClusterSizeTable)
	}
	if err == nil && q.hasView(DomainChanges|DomainLinkChanges|ReferrerCountChanges) {
		_, err = filter.getRange(schema.DomainTable)
	}
	return err
}

// changedTablesByViews has the tables that a transaction writes if it changes a view.
var changedTablesByViews = []struct {
	views  ChangeViews
	tables []string
}{
	{LinkChanges | CountChanges, []string{schema.InlinkTable}},
	{ClusterChanges, []string{schema.ClusterMemberTable, schema.ClusterSizeTable}},
	{DomainChanges, []string{schema.DomainTable}},
	{PageChanges, []string{schema.PageTable}},
	{FeatureChanges, []string{ranking.TargetTable}},
	{DomainLinkChanges, []string{ranking.PairTable}},
	{ReferrerCountChanges, []string{ranking.ReferrerCountTable}},
}

// ListRanges returns the rows whose transactions determine the selected views, for
// client.Token.LimitToRanges. It omits a view to which the filter does not apply.
func (q *ChangeQuery) ListRanges() (ranges []client.Range) {
	for _, entry := range changedTablesByViews {
		for _, table := range entry.tables {
			if rows, err := (Filter{q.Domain, q.URLPrefix}).getRange(table); err == nil && q.hasView(entry.views) {
				ranges = append(ranges, rows)
			}
		}
	}
	return ranges
}

// VisitChanges calls handlers with the net changes that turn the views at
// since into those of snapshot, at most once for each row. The calls and their order
// depend only on the arguments. It returns the first error, and holds a bounded
// number of changes in memory.
func (x *Index) VisitChanges(ctx context.Context, snapshot *client.Snapshot, since client.Timestamp, query ChangeQuery, handlers ChangeHandlers) error {
	for part, err := range x.SplitChanges(ctx, snapshot, since, query) {
		if err == nil {
			err = part(ctx, handlers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckChanges returns the error that VisitChanges would return for ranking views that are off or
// incomplete at either end of the interval, or ErrPartitionChanged.
func (x *Index) CheckChanges(ctx context.Context, snapshot *client.Snapshot, since client.Timestamp, query ChangeQuery) error {
	return (&changeScan{query: query, index: x, snapshot: snapshot, since: since}).openEarlierSnapshot(ctx)
}

// ChangePart passes some consecutive changes to handlers.
type ChangePart func(ctx context.Context, handlers ChangeHandlers) error

// SplitChanges is VisitChanges in parts that may run concurrently. The sequence ends
// after yielding an error.
func (x *Index) SplitChanges(ctx context.Context, snapshot *client.Snapshot, since client.Timestamp, query ChangeQuery) iter.Seq2[ChangePart, error] {
	scan := &changeScan{query: query, filter: Filter{query.Domain, query.URLPrefix}, index: x, snapshot: snapshot, since: since}
	pageRows, notModifiedRows := scan.getRange(schema.PageTable), scan.getRange(schema.PageTable)
	pageRows.Column, notModifiedRows.Column = schema.IndexedColumn, schema.NotModifiedColumn
	return func(yield func(ChangePart, error) bool) {
		if err := cmp.Or(query.Validate(), scan.openEarlierSnapshot(ctx)); err != nil {
			yield(nil, err)
			return
		}
		for _, view := range []struct {
			isSelected bool
			parts      iter.Seq2[ChangePart, error]
		}{
			{query.hasView(LinkChanges | CountChanges), scan.splitRange(ctx, scan.getRange(schema.InlinkTable), scan.visitInlinks)},
			{query.hasView(ClusterChanges), scan.splitClusters(ctx)},
			{query.hasView(DomainChanges), scan.splitRange(ctx, scan.getRange(schema.DomainTable), scan.visitDomains)},
			{query.hasView(PageChanges), scan.splitPageRange(ctx, pageRows, scan.visitPages)},
			{query.hasView(PageChanges), scan.splitPageRange(ctx, notModifiedRows, scan.visitNotModifiedRecords)},
			{query.hasView(FeatureChanges), featureView.splitChanges(ctx, scan)},
			{query.hasView(DomainLinkChanges), domainLinkView.splitChanges(ctx, scan)},
			{query.hasView(ReferrerCountChanges), scan.splitReferrerCounts(ctx)},
		} {
			if !view.isSelected {
				continue
			}
			for part, err := range view.parts {
				if !yield(part, err) || err != nil {
					return
				}
			}
		}
	}
}

// changeScan is one call of SplitChanges. Its parts only read it.
type changeScan struct {
	query    ChangeQuery
	filter   Filter
	index    *Index
	snapshot *client.Snapshot
	since    client.Timestamp
	// earlier is the snapshot at since.
	earlier *client.Snapshot
}

func (s *changeScan) openEarlierSnapshot(ctx context.Context) (err error) {
	if s.earlier, err = s.index.cluster.NewSnapshotAt(ctx, s.since); err != nil {
		return err
	}
	return cmp.Or(s.checkRankingPhase(ctx, s.earlier), s.checkRankingPhase(ctx, s.snapshot),
		s.checkReferrerPartitions(ctx))
}

// readEarlierCells returns the cell at s.since of each selected change of page.
func (s *changeScan) readEarlierCells(ctx context.Context, page client.ChangePage, isSelected func(*client.Change) bool) ([]client.Cell, error) {
	var keys []client.Key
	for row, change := range page.All() {
		if isSelected(change) {
			keys = append(keys, change.GetKey(row))
		}
	}
	return s.earlier.BatchGet(ctx, keys)
}

// splitRange yields one part for each page of changes.
func (s *changeScan) splitRange(ctx context.Context, rows client.Range, visit func(context.Context, client.ChangePage, ChangeHandlers) error) iter.Seq2[ChangePart, error] {
	return schema.DecodeRows(s.snapshot.ScanChangePages(ctx, rows, s.since), func(page client.ChangePage) (ChangePart, error) {
		return func(ctx context.Context, handlers ChangeHandlers) error { return visit(ctx, page, handlers) }, nil
	})
}

// getRange returns the rows of table to scan. ChangeQuery.Validate reports a filter that does not apply.
func (s *changeScan) getRange(table string) client.Range {
	rows, _ := s.filter.getRange(table)
	rows.ChangePartition = s.query.Partition
	return rows
}

func (s *changeScan) visitInlinks(ctx context.Context, page client.ChangePage, handlers ChangeHandlers) error {
	totals, err := s.readTotals(ctx, page, s.query.hasView(CountChanges))
	if err != nil {
		return err
	}
	hasOldLink := func(change *client.Change) bool {
		return change.Delta == nil && s.query.hasView(LinkChanges) && schema.ReplacesLink(change.First)
	}
	oldLinks, err := s.readEarlierCells(ctx, page, hasOldLink)
	if err != nil {
		return err
	}
	var decoder schema.InlinkDecoder
	var link LinkChange
	for row, change := range page.All() {
		switch {
		case change.Delta == nil && s.query.hasView(LinkChanges):
			if link.OldAnchor, link.OldRel = nil, 0; hasOldLink(change) {
				link.OldAnchor, link.OldRel = schema.DecodeLinkValue(oldLinks[0].Value)
				oldLinks = oldLinks[1:]
			}
			var isValid, hasChanged bool
			if link.Anchor, link.Rel, isValid = decoder.ReadLink(schema.AliasString(row), change.Column, change.Last); !isValid && !change.Last.IsDelete {
				return &MalformedRowError{Key: change.GetKey(row)}
			}
			if link.Kind, hasChanged = classifyLinkChange(change); isValid && hasChanged && s.isTargetInDomain(&decoder) {
				link.Target, link.Source = decoder.Target, decoder.Source
				err = handlers.OnLink(&link)
			}
		case change.Delta != nil && s.query.hasView(CountChanges):
			total, delta := totals.takeNext(), trimDelta(change.Delta, 1)
			if delta != nil && decoder.ReadCount(schema.AliasString(row), change.Column, delta) && s.isTargetInDomain(&decoder) {
				err = handlers.OnCount(decoder.Target, delta[0], total.GetValue(0))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// trimDelta returns the first fieldCount fields of delta, or nil if they are zero. Further fields,
// like a counter with a malformed key, belong to no view: a repair adds such a delta to clear them.
func trimDelta(delta []int64, fieldCount int) []int64 {
	if delta = delta[:min(len(delta), fieldCount)]; slices.ContainsFunc(delta, func(value int64) bool { return value != 0 }) {
		return delta
	}
	return nil
}

func (s *changeScan) isTargetInDomain(decoder *schema.InlinkDecoder) bool {
	return s.query.Domain == "" || s.filter.isInDomain(s.index, decoder.GetTargetText())
}

// classifyLinkChange infers from the first write whether the link existed before it:
// only an existing link is updated or deleted.
func classifyLinkChange(change *client.Change) (kind LinkChangeKind, hasChanged bool) {
	hasExisted := schema.ReplacesLink(change.First)
	switch {
	case change.Last.IsDelete:
		return LinkRemoved, hasExisted
	case hasExisted:
		return LinkChanged, true
	default:
		return LinkAdded, true
	}
}

func (s *changeScan) visitDomains(ctx context.Context, page client.ChangePage, handlers ChangeHandlers) error {
	totals, err := s.readTotals(ctx, page, true)
	if err != nil {
		return err
	}
	for row, change := range page.All() {
		if change.Delta == nil {
			continue
		}
		total, values := totals.takeNext(), trimDelta(change.Delta, schema.DomainFieldCount)
		if delta, err := schema.DecodeDomainCounter(client.Counter{Key: change.GetKey(row), Values: values}); err == nil && values != nil {
			if err := handlers.OnDomain(delta, schema.NewDomainSummary(delta.Domain, total)); err != nil {
				return err
			}
		}
	}
	return nil
}

// splitPageRange is splitRange for a column of the page table. Its parts hold no large value.
func (s *changeScan) splitPageRange(ctx context.Context, rows client.Range, visit func(context.Context, []client.Cell, ChangeHandlers) error) iter.Seq2[ChangePart, error] {
	return schema.DecodeRows(s.snapshot.ScanChangePages(ctx, rows, s.since), func(page client.ChangePage) (ChangePart, error) {
		var changed []client.Cell
		for row, change := range page.All() {
			changed = append(changed, client.Cell{Key: change.GetKey(row), Value: change.Last.Value, Exists: !change.Last.IsDelete})
		}
		changed = dropLargeValues(changed)
		return func(ctx context.Context, handlers ChangeHandlers) error { return visit(ctx, changed, handlers) }, nil
	})
}

func (s *changeScan) visitPages(ctx context.Context, changed []client.Cell, handlers ChangeHandlers) error {
	notModifiedRecords, err := s.readNotModifiedRecords(ctx, changed)
	if err == nil {
		err = schema.ReadDigests(ctx, s.snapshot, changed)
	}
	if err != nil {
		return err
	}
	for index, indexed := range changed {
		if err := s.visitPage(ctx, indexed, notModifiedRecords[index], handlers.OnPage); err != nil {
			return err
		}
	}
	return nil
}

func (s *changeScan) visitPage(ctx context.Context, indexed, notModified client.Cell, onPage func(*crawl.Change) error) error {
	// A repair deletes the cells of a row that is not a page's, or that has no decodable version.
	if !indexed.Exists {
		if _, isPageRow := schema.DecodeURLKey(indexed.Row); !isPageRow {
			return nil
		}
	}
	return visitWithReservation(ctx, s.snapshot, indexed, func(indexed client.Cell) error {
		version, err := decodeIndexedPage(indexed)
		if err == nil {
			err = applyNotModifiedRecord(version, notModified)
		}
		if err != nil || !s.filter.isInDomain(s.index, version.URL) {
			return err
		}
		return onPage(version)
	})
}

// totalQueue has the totals of the counters of a page, in order, or none.
type totalQueue []client.Counter

// readTotals reads nothing unless isSelected is set and the query asks for totals.
func (s *changeScan) readTotals(ctx context.Context, page client.ChangePage, isSelected bool) (totalQueue, error) {
	if !isSelected || !s.query.ReadsTotals {
		return nil, nil
	}
	var keys []client.Key
	for row, change := range page.All() {
		if change.Delta != nil {
			keys = append(keys, change.GetKey(row))
		}
	}
	return s.snapshot.BatchSum(ctx, keys)
}

// takeNext returns a zero counter if the queue is empty.
func (q *totalQueue) takeNext() (total client.Counter) {
	if len(*q) > 0 {
		total, *q = (*q)[0], (*q)[1:]
	}
	return total
}
