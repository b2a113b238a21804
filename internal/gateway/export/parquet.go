package export

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// Records are encoded in batches of about recordBatchBytes.
	recordBatchBytes = 256 << 10
	// recordOverheadBytes approximates the size of a record or a link without its strings.
	recordOverheadBytes = 64
	// rowGroupBytes is the compressed size at which a row group ends. Each
	// goroutine of an export holds one row group in memory.
	rowGroupBytes = 8 << 20
	// snapshotMetadataKey names the snapshot in the key-value metadata of a file.
	snapshotMetadataKey = "cutwater.snapshot"
)

// parquetCodec is shared, because it pools its encoders.
var parquetCodec = &zstd.Codec{Level: zstd.SpeedFastest}

// parquetFile is one Parquet file whose row groups are encoded concurrently.
type parquetFile[Row, Record any] struct {
	// newRecord also returns the number of bytes in the strings of the record.
	newRecord func(Row) (Record, int)
	// mutex serializes the commits of row groups.
	mutex  queue.LongMutex
	writer *parquet.GenericWriter[Record]
}

func newParquetFile[Row, Record any](output io.Writer, snapshot client.Token, newRecord func(Row) (Record, int)) *parquetFile[Row, Record] {
	// Version 1 data pages in plain encoding are what every reader supports.
	return &parquetFile[Row, Record]{newRecord: newRecord, writer: parquet.NewGenericWriter[Record](output,
		parquet.Compression(parquetCodec),
		parquet.DataPageVersion(1),
		// The statistics in a page's header would keep its buffer, of up to 16 MiB, until the next page. Readers
		// use those of the page index and of the row groups.
		parquet.DataPageStatistics(false),
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain),
		parquet.KeyValueMetadata(snapshotMetadataKey, snapshot.String()),
	)}
}

func (f *parquetFile[Row, Record]) newEncoder() rowEncoder[Row] {
	return &rowGroupEncoder[Row, Record]{file: f, rowGroup: f.beginRowGroup()}
}

func (f *parquetFile[Row, Record]) beginRowGroup() *parquet.GenericConcurrentRowGroupWriter[Record] {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.writer.BeginGenericRowGroup()
}

// rowGroupEncoder is the rowEncoder of Parquet.
type rowGroupEncoder[Row, Record any] struct {
	file        *parquetFile[Row, Record]
	rowGroup    *parquet.GenericConcurrentRowGroupWriter[Record]
	records     []Record
	recordBytes int
}

func (e *rowGroupEncoder[Row, Record]) addRow(row Row) error {
	record, stringBytes := e.file.newRecord(row)
	e.records = append(e.records, record)
	if e.recordBytes += stringBytes + recordOverheadBytes; e.recordBytes < recordBatchBytes {
		return nil
	}
	if err := e.encodeRecords(); err != nil || e.rowGroup.Size() < rowGroupBytes {
		return err
	}
	return e.flushRows()
}

func (e *rowGroupEncoder[Row, Record]) encodeRecords() error {
	_, err := e.rowGroup.Write(e.records)
	clear(e.records)
	e.records, e.recordBytes = e.records[:0], 0
	return err
}

func (e *rowGroupEncoder[Row, Record]) flushRows() error {
	if err := e.encodeRecords(); err != nil {
		return err
	}
	e.file.mutex.Lock()
	defer e.file.mutex.Unlock()
	_, err := e.rowGroup.Commit()
	if errors.Is(err, parquet.ErrTooManyRowGroups) {
		return fmt.Errorf("the Parquet file is too large: %w; export it in several files with --partition I/N", err)
	}
	return err
}

// The record types are the schemas of the files. An empty optional string is null.

type inlinkCountRecord struct {
	Target string `parquet:"target"`
	Count  int64  `parquet:"count"`
}

func newInlinkCountRecord(count linkindex.InlinkCount) (inlinkCountRecord, int) {
	return inlinkCountRecord(count), len(count.Target)
}

type inlinkRecord struct {
	Target string   `parquet:"target"`
	Source string   `parquet:"source"`
	Anchor string   `parquet:"anchor"`
	Rel    []string `parquet:"rel,list"`
}

func newInlinkRecord(link linkindex.Inlink) (inlinkRecord, int) {
	return inlinkRecord{link.Target, link.Source, link.Anchor, link.Rel.ListNames()}, len(link.Target) + len(link.Source) + len(link.Anchor)
}

type clusterRecord struct {
	ContentHash  string `parquet:"content_hash"`
	Size         int64  `parquet:"size"`
	CanonicalURL string `parquet:"canonical_url"`
	PreferredURL string `parquet:"preferred_url"`
}

func newClusterRecord(cluster linkindex.Cluster) (clusterRecord, int) {
	return clusterRecord(cluster), len(cluster.ContentHash) + len(cluster.CanonicalURL) + len(cluster.PreferredURL)
}

type domainRecord struct {
	Domain           string `parquet:"domain"`
	Pages            int64  `parquet:"pages"`
	Outlinks         int64  `parquet:"outlinks"`
	Inlinks          int64  `parquet:"inlinks"`
	ExternalInlinks  int64  `parquet:"external_inlinks"`
	ReferringDomains *int64 `parquet:"referring_domains,optional"`
}

func newDomainRecord(ranked linkindex.RankedDomain) (domainRecord, int) {
	return domainRecord{ranked.Domain, ranked.Pages, ranked.Outlinks, ranked.Inlinks, ranked.ExternalInlinks, ranked.ReferringDomains}, len(ranked.Domain)
}

type pageRecord struct {
	URL string `parquet:"url"`
	// FetchedAt is in microseconds, the finest unit that DuckDB and Spark have for an instant.
	FetchedAt   int64        `parquet:"fetched_at,timestamp(microsecond)"`
	Deleted     bool         `parquet:"deleted"`
	RedirectTo  string       `parquet:"redirect_to,optional"`
	ContentHash string       `parquet:"content_hash,optional"`
	Links       []linkRecord `parquet:"links,list"`
	Truncated   bool         `parquet:"truncated"`

	DeclaredCanonicalURL string `parquet:"declared_canonical_url,optional"`
	Noindex              bool   `parquet:"noindex"`
	Metadata             string `parquet:"metadata,optional"`
	LastSeenAt           *int64 `parquet:"last_seen_at,optional,timestamp(microsecond)"`
	OmitsLinks           bool   `parquet:"omits_links"`
	Revision             int64  `parquet:"revision"`
	DeletionReason       string `parquet:"deletion_reason,optional"`
	RevokedThrough       *int64 `parquet:"revoked_through,optional,timestamp(microsecond)"`
	RevokedRevision      int64  `parquet:"revoked_revision"`
	RevertGeneration     int64  `parquet:"revert_generation"`

	// Each remainder is the exact time minus that of its column.
	FetchedAtRemainder      int64 `parquet:"fetched_at_remainder_ns"`
	LastSeenAtRemainder     int64 `parquet:"last_seen_at_remainder_ns"`
	RevokedThroughRemainder int64 `parquet:"revoked_through_remainder_ns"`

	ErasedDigest             string `parquet:"erased_digest,optional"`
	NotModifiedRevokedBefore *int64 `parquet:"not_modified_revoked_before,optional,timestamp(microsecond)"`
}

type linkRecord struct {
	URL    string   `parquet:"url"`
	Anchor string   `parquet:"anchor"`
	Rel    []string `parquet:"rel,list"`
}

func computeRemainder(exact time.Time, unixMicroseconds int64) int64 {
	return exact.Sub(time.UnixMicro(unixMicroseconds)).Nanoseconds()
}

func newPageRecord(page *crawl.Change) (pageRecord, int) {
	record := pageRecord{
		URL: page.URL, FetchedAt: page.FetchedAt.UnixMicro(), Deleted: page.Kind == crawl.KindDeleted, RedirectTo: page.RedirectTo,
		ContentHash: page.ContentHash, Links: make([]linkRecord, len(page.Links)), Truncated: page.Truncated,
		DeclaredCanonicalURL: page.DeclaredCanonicalURL, Noindex: page.Noindex, Metadata: page.Metadata, OmitsLinks: page.OmitsLinks,
		Revision: page.Revision, DeletionReason: page.GetDeletionReasonName(), ErasedDigest: page.ErasedDigest,
	}
	record.FetchedAtRemainder = computeRemainder(page.FetchedAt, record.FetchedAt)
	if !page.NotModifiedRevokedBefore.IsZero() {
		record.NotModifiedRevokedBefore = new(page.NotModifiedRevokedBefore.UnixMicro())
	}
	if !page.LastSeenAt.IsZero() {
		record.LastSeenAt = new(page.LastSeenAt.UnixMicro())
		record.LastSeenAtRemainder = computeRemainder(page.LastSeenAt, *record.LastSeenAt)
	}
	if revocation := page.Revocation; !revocation.IsZero() {
		// It is rounded up, so that the revoked version loses also without the remainder.
		record.RevokedThrough = new(revocation.FetchedAt.Add(time.Microsecond - 1).UnixMicro())
		record.RevokedThroughRemainder = computeRemainder(revocation.FetchedAt, *record.RevokedThrough)
		record.RevokedRevision, record.RevertGeneration = revocation.Revision, revocation.Generation
	}
	stringBytes := len(page.URL) + len(page.RedirectTo) + len(page.ContentHash) + len(page.DeclaredCanonicalURL) + len(page.Metadata)
	for index, link := range page.Links {
		record.Links[index] = linkRecord{link.URL, link.Anchor, link.Rel.ListNames()}
		stringBytes += len(link.URL) + len(link.Anchor) + recordOverheadBytes
	}
	return record, stringBytes
}
