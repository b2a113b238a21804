package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"github.com/cutwater/cutwater/client"
)

const (
	// HeaderNextCursor holds the cursor of the rest of a range, or BackupEnd.
	HeaderNextCursor = "Cutwater-Next-Cursor"
	// HeaderChunkBytes holds the decompressed size of a chunk.
	HeaderChunkBytes = "Cutwater-Chunk-Bytes"
	// HeaderChunkChecksum holds the result of ComputeChunkChecksum.
	HeaderChunkChecksum = "Cutwater-Chunk-Checksum"
	// BackupEnd is the cursor that follows the last chunk of a range.
	BackupEnd = "end"
	// MaxChunkBytes bounds a chunk, compressed or not. One has about 2 MiB, plus the
	// size of its last cell.
	MaxChunkBytes = 64 << 20
)

// These constructors fail only for invalid options.
var (
	chunkEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	chunkDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(MaxChunkBytes))
)

// CompressChunk returns chunk as one Zstandard frame with a checksum.
func CompressChunk(chunk []byte) []byte {
	return chunkEncoder.EncodeAll(chunk, make([]byte, 0, len(chunk)/2))
}

// DecompressChunk inverts CompressChunk. It fails if the result exceeds MaxChunkBytes.
func DecompressChunk(content []byte) ([]byte, error) { return chunkDecoder.DecodeAll(content, nil) }

// ComputeChunkChecksum binds a decompressed chunk and nextCursor to the query of their request, so
// that neither an altered response nor that of another request passes for them.
func ComputeChunkChecksum(query url.Values, nextCursor string, chunk []byte) string {
	header := fmt.Appendf(nil, "%s\n%s\n%s\n%s\n%s\n", query.Get("cursor"), query.Get("base"), query.Get("since"), query.Get("snapshot"), nextCursor)
	return fmt.Sprintf("%08x", crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, chunk))
}

// BackupResponse starts one pass of a backup, as client.Client.ReadBackupChunk defines them.
type BackupResponse struct {
	// Snapshot stays pinned for a minute, and for 1 to 15 after each request that has it as since.
	Snapshot client.Token     `json:"snapshot"`
	IndexID  client.Timestamp `json:"index_id"`
	// SchemaVersion is BackupSchemaVersion.
	SchemaVersion string `json:"schema_version"`
	// Cursors has the start of each range. The ranges may be read concurrently.
	Cursors []string `json:"cursors"`
	// Observers was read after Snapshot was allocated.
	Observers []Observer `json:"observers"`
	// LastRemovalTimestamp is the latest removal of any of Observers that was registered again
	// without a backfill, or zero.
	LastRemovalTimestamp client.Timestamp `json:"last_removal_timestamp,omitempty"`
}

// Observer is a client.Subscription.
type Observer struct {
	Name string `json:"name"`
	// NameBase64 is set, and replaces Name, if the name is not UTF-8, which JSON would alter.
	NameBase64 string `json:"name_base64,omitempty"`
	Table      string `json:"table"`
	// The columns are in base64, since they may have any bytes.
	Column            string           `json:"column_base64"`
	BackfillTimestamp client.Timestamp `json:"backfill_timestamp,omitempty"`
	BackfillColumn    string           `json:"backfill_column_base64,omitempty"`
	IsBackfilling     bool             `json:"backfilling,omitempty"`
	// RegistrationTimestamp is set only without a backfill.
	RegistrationTimestamp client.Timestamp `json:"registration_timestamp,omitempty"`
}

// NewObserver returns the encoding of subscription.
func NewObserver(subscription client.Subscription) Observer {
	observer := Observer{
		Name: subscription.Observer, Table: subscription.Table, Column: base64.StdEncoding.EncodeToString([]byte(subscription.Column)),
		BackfillTimestamp: subscription.BackfillTimestamp, IsBackfilling: subscription.IsBackfilling, RegistrationTimestamp: subscription.RegistrationTimestamp,
		BackfillColumn: base64.StdEncoding.EncodeToString([]byte(subscription.BackfillColumn)),
	}
	if !utf8.ValidString(observer.Name) {
		observer.NameBase64 = base64.StdEncoding.EncodeToString([]byte(observer.Name))
	}
	return observer
}

// DecodeSubscription is the inverse of NewObserver.
func (o Observer) DecodeSubscription() (client.Subscription, error) {
	name, nameErr := base64.StdEncoding.DecodeString(o.NameBase64)
	column, columnErr := base64.StdEncoding.DecodeString(o.Column)
	backfillColumn, backfillErr := base64.StdEncoding.DecodeString(o.BackfillColumn)
	subscription := client.Subscription{
		Observer: cmp.Or(string(name), o.Name), Table: o.Table, Column: string(column),
		BackfillTimestamp: o.BackfillTimestamp, BackfillColumn: string(backfillColumn), IsBackfilling: o.IsBackfilling,
		RegistrationTimestamp: o.RegistrationTimestamp,
	}
	if err := cmp.Or(nameErr, columnErr, backfillErr); err != nil {
		return subscription, fmt.Errorf("the name or a column of observer %.100q is not in base64: %w", o.Name, err)
	}
	if len(subscription.Observer) > client.MaxTableLength {
		return subscription, fmt.Errorf("observer name %.100q has %d bytes, and the limit is %d; if it was not UTF-8, give its bytes in name_base64",
			subscription.Observer, len(subscription.Observer), client.MaxTableLength)
	}
	return subscription, nil
}

// FinishRestoreRequest is the body of the request that ends a restore.
type FinishRestoreRequest struct {
	Observers []Observer `json:"observers"`
}

// BackupChunk is a part of a backup, whose content may still be on its way.
type BackupChunk struct {
	NextCursor string
	// ReadContent returns one Zstandard frame, or nothing if the chunk is empty. It fails
	// with *ConnectionError if the content is damaged. Call it once, or end the request's context.
	ReadContent func() ([]byte, error)
}

// BeginBackup pins a new snapshot, and cuts all tables into ranges.
func (c *Client) BeginBackup(ctx context.Context) (*BackupResponse, error) {
	return call[BackupResponse](ctx, c, http.MethodPost, "/v1/backup/begin", nil, nil)
}

// ReadBackupChunk returns the chunk at cursor. snapshot is zero in the first pass, and base in a full backup.
func (c *Client) ReadBackupChunk(
	ctx context.Context, cursor string, base, since, snapshot client.Token,
) (BackupChunk, error) {
	query := url.Values{"cursor": {cursor}}
	setToken(query, "base", base)
	setToken(query, "since", since)
	setToken(query, "snapshot", snapshot)
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/backup/chunk", query, nil)
	if err != nil {
		return BackupChunk{}, err
	}
	return BackupChunk{NextCursor: response.Header.Get(HeaderNextCursor), ReadContent: func() ([]byte, error) {
		defer func() { _ = response.Body.Close() }()
		content, err := io.ReadAll(io.LimitReader(response.Body, MaxChunkBytes))
		if err == nil {
			err = verifyChunk(query, response.Header, content)
		}
		if err != nil {
			return nil, c.wrapConnectionError(ctx, fmt.Errorf("backup chunk is incomplete: %w", err))
		}
		return content, nil
	}}, nil
}

func verifyChunk(query url.Values, header http.Header, content []byte) error {
	chunk, err := DecompressChunk(content)
	switch expectedByteCount, checksum := header.Get(HeaderChunkBytes), header.Get(HeaderChunkChecksum); {
	case err != nil:
		return err
	case strconv.Itoa(len(chunk)) != expectedByteCount:
		return fmt.Errorf("it has %d bytes, but header %s is %.20q", len(chunk), HeaderChunkBytes, expectedByteCount)
	case checksum == "":
		return fmt.Errorf("header %s is missing; check that proxies forward responses unchanged",
			HeaderChunkChecksum)
	case checksum != ComputeChunkChecksum(query, header.Get(HeaderNextCursor), chunk):
		return fmt.Errorf("header %s is %.20q, which does not match the request and the response; check that proxies forward both unchanged", HeaderChunkChecksum, checksum)
	default:
		return nil
	}
}

// BeginRestore closes an empty cluster to all but the chunks of one backup. It fails
// with CodeRestoreRefused if the cluster has data or cannot use schemaVersion.
func (c *Client) BeginRestore(ctx context.Context, backupID string, snapshot client.Timestamp, schemaVersion string) error {
	query := url.Values{"backup": {backupID}, "snapshot": {snapshot.String()}, "schema_version": {schemaVersion}}
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/restore/begin", query, nil)
	return err
}

// ImportBackupChunk writes the content of a chunk. If startsShard is set, its first
// row becomes the first of a shard.
func (c *Client) ImportBackupChunk(ctx context.Context, backupID string, content []byte, startsShard bool) error {
	query := url.Values{"backup": {backupID}, "split": {strconv.FormatBool(startsShard)}}
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/restore/chunk", query, bytes.NewReader(content))
	return err
}

// FinishRestore makes the cluster serve the imported chunks, which must be all of the backup.
func (c *Client) FinishRestore(ctx context.Context, backupID string, observers []Observer) error {
	body, err := json.Marshal(FinishRestoreRequest{Observers: observers})
	if err == nil {
		_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/restore/finish", url.Values{"backup": {backupID}}, bytes.NewReader(body))
	}
	return err
}
