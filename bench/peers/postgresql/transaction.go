package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

const (
	// A null in $7 keeps the stored links without rewriting their TOAST rows.
	upsertPages = `INSERT INTO pages SELECT * FROM
		unnest($1::uuid[], $2::bigint[], $3::smallint[], $4::text[], $5::text[], $6::text[], $7::bytea[])
		ON CONFLICT (id) DO UPDATE SET fetched_at_ns = excluded.fetched_at_ns, kind = excluded.kind,
		redirect_to = excluded.redirect_to, content_hash = excluded.content_hash, links = coalesce(excluded.links, pages.links)`
	deleteInlinks = `DELETE FROM inlinks USING unnest($1::uuid[], $2::uuid[]) AS removed (target_id, source_id)
		WHERE inlinks.target_id = removed.target_id AND inlinks.source_id = removed.source_id`
)

type uuidArray = pgtype.FlatArray[pgtype.UUID]

type inlinkRow struct {
	targetID, sourceID rowID
	link               *crawl.Link
}

// transaction collects the writes for one batch of changes.
type transaction struct {
	resolver *domain.Resolver
	pages    struct {
		ids                            uuidArray
		fetchTimes                     []int64
		kinds                          []int16
		urls, redirects, contentHashes []string
		links                          [][]byte
	}
	removedLinks, addedLinks []inlinkRow
	deltas                   [len(counterTables)]counterDeltas
}

func getDomain(resolver *domain.Resolver, url string) string {
	return resolver.GetDomain(urlnorm.GetHost(url))
}

// applyChanges updates the pages and all views in one transaction. The caller is
// the only writer of these pages, so reading them takes no lock.
func applyChanges(ctx context.Context, connection *pgx.Conn, resolver *domain.Resolver, changes []*crawl.Change, partitionCount int) error {
	newest := make(map[string]*crawl.Change, len(changes))
	var ids uuidArray
	for _, change := range changes {
		other := newest[change.URL]
		if other == nil {
			ids = append(ids, toUUID(hashURL(change.URL, getDomain(resolver, change.URL))))
		}
		if other == nil || crawl.CompareVersions(change, other) > 0 {
			newest[change.URL] = change
		}
	}
	rows, _ := connection.Query(ctx, selectPages+" WHERE id = ANY($1)", ids)
	storedPages, err := pgx.CollectRows(rows, scanPage)
	if err != nil {
		return err
	}
	writes := &transaction{resolver: resolver, deltas: [...]counterDeltas{{}, {}, {}}}
	for _, stored := range storedPages {
		if change := newest[stored.URL]; crawl.CompareVersions(change, stored) > 0 {
			writes.replacePage(stored, change)
		}
		delete(newest, stored.URL)
	}
	for _, change := range newest {
		writes.replacePage(&crawl.Change{}, change)
	}
	return writes.commitWrites(ctx, connection, partitionCount)
}

func (t *transaction) replacePage(stored, change *crawl.Change) {
	sourceDomain := getDomain(t.resolver, change.URL)
	sourceID, sourceDomainID := hashURL(change.URL, sourceDomain), hashName(sourceDomain)
	countPage := func(page *crawl.Change, sign int32) {
		if page.Kind == crawl.KindLive {
			t.deltas[domainTable].addValues(sourceDomainID, sourceDomain, sign, counterValues{1, int32(len(page.Links))})
		}
		if page.ContentHash != "" {
			t.deltas[clusterTable].addValues(hashName(page.ContentHash), page.ContentHash, sign, counterValues{1})
		}
	}
	countLink := func(link *crawl.Link, sign int32) inlinkRow {
		targetDomain, values := getDomain(t.resolver, link.URL), counterValues{2: 1}
		if targetDomain != sourceDomain {
			values[3] = 1
		}
		targetID := hashURL(link.URL, targetDomain)
		t.deltas[domainTable].addValues(hashName(targetDomain), targetDomain, sign, values)
		t.deltas[inlinkCountTable].addValues(targetID, link.URL, sign, counterValues{1})
		return inlinkRow{targetID, sourceID, link}
	}
	countPage(stored, -1)
	countPage(change, 1)
	// Both lists are sorted. A changed anchor or flag is a removal and an addition.
	for before, after := stored.Links, change.Links; len(before)+len(after) > 0; {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && before[0].URL <= after[0].URL:
			t.removedLinks, before = append(t.removedLinks, countLink(&before[0], -1)), before[1:]
		default:
			t.addedLinks, after = append(t.addedLinks, countLink(&after[0], 1)), after[1:]
		}
	}
	var links []byte
	if !slices.Equal(stored.Links, change.Links) {
		links = encodeLinks(change.Links)
	}
	pages := &t.pages
	pages.ids, pages.urls = append(pages.ids, toUUID(sourceID)), append(pages.urls, change.URL)
	pages.fetchTimes, pages.kinds = append(pages.fetchTimes, change.FetchedAt.UnixNano()), append(pages.kinds, int16(change.Kind))
	pages.redirects, pages.contentHashes = append(pages.redirects, change.RedirectTo), append(pages.contentHashes, change.ContentHash)
	pages.links = append(pages.links, links)
}

// commitWrites takes three round trips. The counters come last, so that their row
// locks are held for the shortest time.
func (t *transaction) commitWrites(ctx context.Context, connection *pgx.Conn, partitionCount int) error {
	compareTargets := func(a, b inlinkRow) int { return bytes.Compare(a.targetID[:], b.targetID[:]) }
	slices.SortFunc(t.removedLinks, compareTargets)
	slices.SortFunc(t.addedLinks, compareTargets)
	var targetIDs, sourceIDs uuidArray
	for _, row := range t.removedLinks {
		targetIDs, sourceIDs = append(targetIDs, toUUID(row.targetID)), append(sourceIDs, toUUID(row.sourceID))
	}
	batch, pages := &pgx.Batch{}, &t.pages
	batch.Queue("BEGIN")
	batch.Queue(upsertPages, pages.ids, pages.fetchTimes, pages.kinds, pages.urls, pages.redirects, pages.contentHashes, pages.links)
	batch.Queue(deleteInlinks, targetIDs, sourceIDs)
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	if _, err := connection.PgConn().CopyFrom(ctx, bytes.NewReader(encodeCopyData(t.addedLinks)), "COPY inlinks FROM STDIN (FORMAT binary)"); err != nil {
		return err
	}
	batch = &pgx.Batch{}
	for index, table := range counterTables {
		t.deltas[index].queueStatements(batch, table, partitionCount)
	}
	batch.Queue("COMMIT")
	return connection.SendBatch(ctx, batch).Close()
}

// encodeCopyData returns rows in the binary format of COPY.
func encodeCopyData(rows []inlinkRow) []byte {
	data := append(make([]byte, 0, 96*len(rows)), "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00"...)
	for _, row := range rows {
		data = append(append(data, 0, 4, 0, 0, 0, 16), row.targetID[:]...)
		data = append(append(data, 0, 0, 0, 16), row.sourceID[:]...)
		data = append(data, 0, 0, 0, 2, 0, byte(row.link.Rel))
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(row.link.Anchor))), row.link.Anchor...)
	}
	return append(data, 0xff, 0xff)
}
