package linkindex

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// These bound the counters whose totals are read together. The client sends a full
// batch as several parallel requests.
const maxTotalsBatchKeys, maxTotalsBatchBytes = 16 << 10, 1 << 20

// ErrInvalidFilter reports a ChangeQuery whose filter cannot apply to a selected view.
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

// ChangeQuery selects changes to the views. A view whose handler is nil is not read.
type ChangeQuery struct {
	// Domain, a result of Index.GetDomain, or URLPrefix, a normalized URL, restricts
	// links and counts by their target and pages by their URL. Neither applies to
	// clusters, and only Domain applies to domains.
	Domain, URLPrefix string
	// ReadsTotals passes the new totals to OnCount and OnDomain, at the cost of one
	// point read each. Otherwise they are zero.
	ReadsTotals bool

	OnLink  func(kind LinkChangeKind, link Inlink) error
	OnCount func(target string, delta, total int64) error
	// OnCluster gets the new state of a cluster whose members changed. Size is zero
	// if none is left.
	OnCluster func(Cluster) error
	OnDomain  func(delta, total DomainSummary) error
	// OnPage gets the new indexed version of a page.
	OnPage func(*crawl.Change) error
}

// Validate returns the error that VisitChanges would return for the filter.
func (q *ChangeQuery) Validate() error {
	switch {
	case q.Domain != "" && q.URLPrefix != "":
		return fmt.Errorf("%w: a domain and a URL prefix exclude each other", ErrInvalidFilter)
	case q.OnCluster != nil && q.Domain+q.URLPrefix != "":
		return fmt.Errorf("%w: clusters cannot be filtered by domain or URL prefix", ErrInvalidFilter)
	case q.OnDomain != nil && q.URLPrefix != "":
		return fmt.Errorf("%w: domains cannot be filtered by URL prefix", ErrInvalidFilter)
	case q.URLPrefix != "":
		return validateURL(q.URLPrefix)
	default:
		return nil
	}
}

// VisitChanges calls the handlers of query with the net changes that turn the views at
// since into those of snapshot, at most once for each row. The calls and their order
// depend only on the arguments. It returns the first error, and holds a bounded
// number of changes in memory.
func (x *Index) VisitChanges(ctx context.Context, snapshot *client.Snapshot, since client.Timestamp, query ChangeQuery) error {
	if err := query.Validate(); err != nil {
		return err
	}
	scan := &changeScan{ChangeQuery: query, index: x, snapshot: snapshot, since: since}
	for _, view := range []struct {
		isSelected bool
		visit      func(context.Context) error
	}{
		{query.OnLink != nil || query.OnCount != nil, scan.visitInlinks},
		{query.OnCluster != nil, scan.visitClusters},
		{query.OnDomain != nil, scan.visitDomains},
		{query.OnPage != nil, scan.visitPages},
	} {
		if view.isSelected {
			if err := view.visit(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// changeScan is one call of VisitChanges.
type changeScan struct {
	ChangeQuery
	index    *Index
	snapshot *client.Snapshot
	since    client.Timestamp
}

func (s *changeScan) visitRange(ctx context.Context, rows client.Range, visit func(*client.Change) error) error {
	var current client.Change
	for change, err := range s.snapshot.ScanChanges(ctx, rows, s.since) {
		if current = change; err == nil {
			err = visit(&current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getURLRange returns the rows of table, which start with a URL key, that may pass the filter.
func (s *changeScan) getURLRange(table string) client.Range {
	switch {
	case s.URLPrefix != "":
		return client.NewPrefixRange(table, encodeURLKey(s.URLPrefix))
	case s.Domain != "":
		var host strings.Builder
		writeReversedHost(&host, s.Domain)
		return client.Range{Table: table, Start: host.String() + ".", End: client.NewPrefixRange(table, host.String()+"/").End}
	default:
		return client.Range{Table: table}
	}
}

// isInDomain excludes the hosts under s.Domain that the suffix list puts in another domain.
func (s *changeScan) isInDomain(url string) bool {
	return s.Domain == "" || s.index.GetURLDomain(url) == s.Domain
}

func (s *changeScan) visitInlinks(ctx context.Context) error {
	var decoder inlinkDecoder
	counts := totalsBatch{changeScan: s, visit: func(counter, total client.Counter) error {
		delta, err := decoder.decodeCount(counter)
		if err == nil && s.isInDomain(delta.Target) {
			return s.OnCount(delta.Target, delta.Count, total.GetValue(0))
		}
		return err
	}}
	err := s.visitRange(ctx, s.getURLRange(inlinkTable), func(change *client.Change) error {
		switch {
		case change.Delta == nil && s.OnLink != nil:
			link, err := decoder.decodeLink(change.Key, change.Last)
			if kind, hasChanged := classifyLinkChange(change); err == nil && hasChanged && s.isInDomain(link.Target) {
				return s.OnLink(kind, link)
			}
			return err
		case change.Delta != nil && s.OnCount != nil:
			return counts.addChange(ctx, change)
		default:
			return nil
		}
	})
	return counts.finishScan(ctx, err)
}

// classifyLinkChange infers from the first write whether the link existed before it:
// only an existing link is updated or deleted.
func classifyLinkChange(change *client.Change) (kind LinkChangeKind, hasChanged bool) {
	hasExisted := len(change.First.Value) == 0 || crawl.Rel(change.First.Value[0])&updateFlag != 0
	switch {
	case change.Last.IsDelete:
		return LinkRemoved, hasExisted
	case hasExisted:
		return LinkChanged, true
	default:
		return LinkAdded, true
	}
}

func (s *changeScan) visitDomains(ctx context.Context) error {
	rows := client.Range{Table: domainTable}
	if s.Domain != "" {
		rows.Start, rows.End = s.Domain, s.Domain+"\x00"
	}
	summaries := totalsBatch{changeScan: s, visit: func(counter, total client.Counter) error {
		delta, err := decodeDomainCounter(counter)
		if err != nil {
			return err
		}
		return s.OnDomain(delta, newDomainSummary(delta.Domain, total))
	}}
	return summaries.finishScan(ctx, s.visitRange(ctx, rows, func(change *client.Change) error { return summaries.addChange(ctx, change) }))
}

func (s *changeScan) visitPages(ctx context.Context) error {
	rows := s.getURLRange(pageTable)
	rows.Column = indexedColumn
	return s.visitRange(ctx, rows, func(change *client.Change) error {
		page, err := decodePageCell(client.Cell{Key: change.Key, Value: change.Last.Value})
		if err == nil && s.isInDomain(page.URL) {
			return s.OnPage(page)
		}
		return err
	})
}

// totalsBatch passes changed counters to visit, with their totals if the query asks for them.
type totalsBatch struct {
	*changeScan
	visit     func(delta, total client.Counter) error
	keys      []client.Key
	deltas    [][]int64
	byteCount int
}

func (b *totalsBatch) addChange(ctx context.Context, change *client.Change) error {
	if !b.ReadsTotals {
		return b.visit(client.Counter{Key: change.Key, Values: change.Delta}, client.Counter{})
	}
	key := change.Key
	key.Row = strings.Clone(key.Row)
	b.keys, b.deltas, b.byteCount = append(b.keys, key), append(b.deltas, change.Delta), b.byteCount+len(key.Row)
	if len(b.keys) < maxTotalsBatchKeys && b.byteCount < maxTotalsBatchBytes {
		return nil
	}
	return b.flushChanges(ctx)
}

// finishScan visits the remaining changes, unless the scan failed with scanError.
func (b *totalsBatch) finishScan(ctx context.Context, scanError error) error {
	if scanError != nil || len(b.keys) == 0 {
		return scanError
	}
	return b.flushChanges(ctx)
}

func (b *totalsBatch) flushChanges(ctx context.Context) error {
	totals, err := b.snapshot.BatchSum(ctx, b.keys)
	for index := 0; index < len(totals) && err == nil; index++ {
		err = b.visit(client.Counter{Key: b.keys[index], Values: b.deltas[index]}, totals[index])
	}
	b.keys, b.deltas, b.byteCount = b.keys[:0], b.deltas[:0], 0
	return err
}
