package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"strconv"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// backupTimeout bounds a request for one chunk.
	backupTimeout    = time.Minute
	maxBackupIDBytes = 64
	fullBackupAdvice = "take a full backup, with a --retain-changes that lasts until the next one"
)

func (s *jobService) handleBeginBackup(ctx context.Context, _ *request) (any, error) {
	snapshot, release, err := s.openPinnedSnapshot(ctx, api.ReadOptions{})
	if err != nil {
		return nil, err
	}
	// The requests for chunks take the pin over, on whichever gateway they arrive.
	s.releaseAfter(cursorPinTimeout, release)
	cursors, err := admin.New(s.cluster).ListBackupCursors(ctx)
	if err != nil {
		return nil, err
	}
	subscriptions, err := s.cluster.ListSubscriptions(ctx)
	response := api.BackupResponse{Snapshot: snapshot.Token(), IndexID: s.index.GetCreationTimestamp(), Observers: []api.Observer{}}
	response.SchemaVersion = api.BackupSchemaVersion
	for _, subscription := range subscriptions {
		// Some shards have dropped its notifications. A new registration has a backfill of its own.
		if !subscription.IsRemoving {
			response.Observers = append(response.Observers, api.NewObserver(subscription))
			response.LastRemovalTimestamp = max(response.LastRemovalTimestamp, subscription.RemovalTimestamp)
		}
	}
	for _, cursor := range cursors {
		response.Cursors = append(response.Cursors, base64.RawURLEncoding.EncodeToString(cursor))
	}
	return response, err
}

func (s *jobService) handleBackupChunk(ctx context.Context, incoming *request) (any, error) {
	sinceToken, sinceErr := incoming.getRequiredToken("since", backupAdvice)
	snapshotToken, snapshotErr := incoming.getToken("snapshot", backupAdvice)
	if err := cmp.Or(sinceErr, snapshotErr); err != nil {
		return nil, err
	}
	since, snapshot := sinceToken.Timestamp(), snapshotToken.Timestamp()
	if snapshot != 0 && snapshot < since {
		return nil, newInvalidRequestError("parameter snapshot is %s, which is below since, %s", snapshot, since)
	}
	cursor, err := base64.RawURLEncoding.DecodeString(incoming.parameters.Get("cursor"))
	if err != nil {
		return nil, newInvalidRequestError("parameter cursor is not a backup cursor: %v", err)
	}
	base, err := incoming.getBackupBase(since)
	if err != nil {
		return nil, err
	}
	s.cursorPins.extendJobPin(cmp.Or(base, since))
	chunk, nextCursor, err := admin.New(s.cluster).ReadIncrementalChunk(ctx, cursor, base, since, snapshot)
	if err == nil {
		// A rejection must precede the headers.
		err = incoming.recheckTokens()
	}
	if err != nil {
		return nil, err
	}
	header, output := incoming.writer.Header(), incoming.newStreamWriter("")
	header.Set("Content-Type", "application/zstd")
	header.Set(api.HeaderNextCursor, cmp.Or(base64.RawURLEncoding.EncodeToString(nextCursor), api.BackupEnd))
	header.Set(api.HeaderChunkBytes, strconv.Itoa(len(chunk)))
	header.Set(api.HeaderChunkChecksum, api.ComputeChunkChecksum(incoming.parameters, header.Get(api.HeaderNextCursor), chunk))
	// With the headers, the client can request the next chunk while this one is compressed.
	// A write fails only if the connection has, and the body then does not decode to that size.
	if _, err := output.sendContent(nil); err == nil && len(chunk) > 0 {
		_, _ = output.sendContent(api.CompressChunk(chunk))
	}
	return nil, nil
}

// getBackupBase returns zero for a full backup.
func (r *request) getBackupBase(since client.Timestamp) (client.Timestamp, error) {
	base, err := r.getToken("base", fullBackupAdvice)
	if err == nil && base.Timestamp() > since {
		err = newInvalidRequestError("parameter base is %s, which is above since, %s", base, since)
	}
	return base.Timestamp(), err
}

func (r *request) getBackupID() (string, error) {
	backupID, err := r.getRequired("backup")
	if len(backupID) > maxBackupIDBytes {
		return "", newInvalidRequestError("parameter backup has %d bytes; the limit is %d", len(backupID), maxBackupIDBytes)
	}
	return backupID, err
}

// getRestoredSnapshot accepts the snapshot of any manifest, which is of another timeline.
func (r *request) getRestoredSnapshot() (client.Timestamp, error) {
	text, err := r.getRequired("snapshot")
	var snapshot api.BackupSnapshot
	if err == nil && snapshot.UnmarshalText([]byte(text)) != nil {
		err = newInvalidRequestError("parameter snapshot is %.100q, expected that of the backup's manifest", text)
	}
	return snapshot.Timestamp(), err
}

func (s *jobService) handleBeginRestore(ctx context.Context, incoming *request) (any, error) {
	backupID, backupErr := incoming.getBackupID()
	snapshot, snapshotErr := incoming.getRestoredSnapshot()
	schemaVersion, schemaErr := incoming.getRequired("schema_version")
	if err := cmp.Or(backupErr, snapshotErr, schemaErr); err != nil {
		return nil, err
	}
	if err := api.CheckBackupSchemaVersion(schemaVersion); err != nil {
		return nil, newError(api.CodeRestoreRefused, "%v", err)
	}
	options := linkindex.NewRestoreOptions(backupID)
	options.Snapshot = snapshot
	return struct{}{}, s.runRestoreStep(ctx, incoming, backupID, func(operator *admin.Client) error { return operator.BeginRestore(ctx, options) })
}

func (s *jobService) handleRestoreChunk(ctx context.Context, incoming *request) (any, error) {
	backupID, backupErr := incoming.getBackupID()
	startsShard, splitErr := incoming.getBool("split")
	if err := cmp.Or(backupErr, splitErr); err != nil {
		return nil, err
	}
	chunk, err := api.DecompressChunk(incoming.restoreBody)
	if err != nil {
		return nil, newInvalidRequestError("request body is not a Zstandard frame of at most %d bytes: %v", api.MaxChunkBytes, err)
	}
	return struct{}{}, s.runRestoreWrite(ctx, incoming, backupID, func(operator *admin.Client) error {
		return operator.ImportBackupChunk(ctx, backupID, chunk, startsShard)
	})
}

// readBackupBody cuts the body at api.MaxChunkBytes, which makes a longer one malformed.
func readBackupBody(incoming *request) ([]byte, error) {
	body := newBodyReader(incoming)
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, api.MaxChunkBytes))
	if err != nil {
		return nil, newError(api.CodeUnavailable, "read request body: %v", err)
	}
	return content, nil
}

func (s *jobService) handleFinishRestore(ctx context.Context, incoming *request) (any, error) {
	backupID, err := incoming.getBackupID()
	if err != nil {
		return nil, err
	}
	var body api.FinishRestoreRequest
	if err := json.Unmarshal(incoming.restoreBody, &body); err != nil {
		return nil, newInvalidRequestError("request body is not the expected JSON: %v", err)
	}
	var subscriptions []client.Subscription
	for _, observer := range body.Observers {
		subscription, err := observer.DecodeSubscription()
		if err != nil {
			return nil, newInvalidRequestError("%v", err)
		}
		subscriptions = append(subscriptions, subscription)
	}
	err = s.runRestoreWrite(ctx, incoming, backupID, func(operator *admin.Client) error { return operator.FinishRestore(ctx, backupID, subscriptions) })
	if err != nil {
		return nil, err
	}
	return struct{}{}, cmp.Or(s.index.Reload(ctx), admin.New(s.cluster).DeleteRestoreRecords(ctx, linkindex.NewRestoreOptions(backupID)))
}
