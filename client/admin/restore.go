package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// abortTimeout bounds the reopening of the shards after a refused restore.
	abortTimeout       = 30 * time.Second
	stablePollInterval = 20 * time.Millisecond
	// maxImportTimestampOffset is about one second.
	maxImportTimestampOffset = 1 << 28
)

// ErrRestoreRefused reports a cluster that has data, or is not restoring the given backup.
var ErrRestoreRefused = errors.New("restore is refused")

// RestoreOptions describes the backup that BeginRestore is for.
type RestoreOptions struct {
	// BackupID is unique to the backup.
	BackupID string
	// Snapshot is zero for an initial load, which has no backup and uses ImportBatch.
	Snapshot client.Timestamp
	// MetadataTable may have cells already, which the backup's replace. Gets from it
	// succeed during the restore, so that nodes can start.
	MetadataTable string
	// IgnoredRows may have cells too, which remain unless the backup's replace them.
	IgnoredRows []client.Range
}

// BeginRestore prepares an empty cluster for ImportBackupChunk, and raises the oracle
// above the backup. From then until FinishRestore, reads and commits fail with
// ErrUnavailable. It is safe to repeat, also after an interrupted restore of the same
// backup. A cluster with data is refused, and keeps serving.
func (c *Client) BeginRestore(ctx context.Context, options RestoreOptions) error {
	step, err := c.newClosingStep(ctx, options)
	if err != nil {
		return err
	}
	timestamp, err := c.inspectShards(ctx, step, options.IgnoredRows)
	if err == nil && timestamp == 0 {
		// The second inspection finds what was committed since the first.
		if err = c.sendRestoreStep(ctx, step); err == nil {
			timestamp, err = c.inspectShards(ctx, step, options.IgnoredRows)
		}
	}
	if errors.Is(err, ErrRestoreRefused) {
		// An interrupted call may also have closed shards.
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		return errors.Join(err, c.abortRestore(abortContext, options.BackupID))
	}
	if err == nil && timestamp == 0 {
		timestamp, err = c.allocateImportTimestamp(ctx, options.Snapshot)
	}
	if err == nil {
		err = c.checkImportHistory(ctx, timestamp)
	}
	if err != nil {
		return err
	}
	step = &pb.RestoreState{Phase: pb.RestoreState_IMPORTING, BackupId: step.BackupId, MetadataPrefix: step.MetadataPrefix, Timestamp: timestamp}
	if options.Snapshot == 0 {
		step.CandidateKey = nonce.New()
	}
	return c.sendRestoreStep(ctx, step)
}

// allocateImportTimestamp must follow the last commit of the closed shards.
func (c *Client) allocateImportTimestamp(ctx context.Context, snapshot client.Timestamp) (uint64, error) {
	switch now, err := c.cluster.AllocateTimestamp(ctx); {
	case err != nil:
		return 0, err
	case snapshot == 0:
		snapshot = now + rowcodec.MaxImportBatchCount
	case snapshot >= now:
		// The result becomes the ID of the index, which must differ from that of another restore of the backup.
		snapshot += rand.N[client.Timestamp](maxImportTimestampOffset)
	}
	if _, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.AdvanceOracle, &pb.AdvanceOracleRequest{Timestamp: uint64(snapshot)}); err != nil {
		return 0, err
	}
	return c.router.AllocateTimestamp(ctx)
}

// CheckRestore changes nothing, and fails with ErrRestoreRefused if BeginRestore would.
func (c *Client) CheckRestore(ctx context.Context, options RestoreOptions) error {
	step, err := c.newClosingStep(ctx, options)
	if err != nil {
		return err
	}
	timestamp, err := c.inspectShards(ctx, step, options.IgnoredRows)
	if err != nil || timestamp == 0 {
		return err
	}
	return c.checkImportHistory(ctx, timestamp)
}

func (c *Client) newClosingStep(ctx context.Context, options RestoreOptions) (*pb.RestoreState, error) {
	if err := c.internals.ValidateTable(options.MetadataTable); err != nil {
		return nil, err
	}
	timestamp, err := c.router.AllocateTimestamp(ctx)
	return &pb.RestoreState{Phase: pb.RestoreState_CLOSED, BackupId: options.BackupID, MetadataPrefix: rowcodec.EncodeRowKey(options.MetadataTable, ""), Timestamp: timestamp}, err
}

// abortRestore opens the shards that have been closed so far, and keeps steps in transit from closing any.
func (c *Client) abortRestore(ctx context.Context, backupID string) error {
	timestamp, err := c.router.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	return c.sendRestoreStep(ctx, &pb.RestoreState{Phase: pb.RestoreState_ABORTED, BackupId: backupID, Timestamp: timestamp})
}

// checkImportHistory refuses a restore that began in an earlier history. Chunks that it
// has imported may be lost, and a resumed restore would not send them again.
func (c *Client) checkImportHistory(ctx context.Context, importTimestamp uint64) error {
	// The response carries the start of the current history.
	_, err := c.router.AllocateTimestamp(ctx)
	if err == nil && c.router.GetHistoryStart() > importTimestamp {
		return fmt.Errorf("%w: the cluster lost a quorum during this restore; start from empty data directories", ErrRestoreRefused)
	}
	return err
}

// inspectShards returns the timestamp at which the backup of step is being imported.
// If there is none, it returns zero for an empty cluster and otherwise ErrRestoreRefused.
func (c *Client) inspectShards(ctx context.Context, step *pb.RestoreState, ignoredRows []client.Range) (importTimestamp uint64, err error) {
	var refusal error
	var finishedTimestamp uint64
	occupancy := &pb.OccupancyRequest{MetadataPrefix: step.MetadataPrefix}
	for _, rows := range ignoredRows {
		start, end, err := c.internals.GetSpan(rows)
		if err != nil {
			return 0, err
		}
		occupancy.IgnoredRows = append(occupancy.IgnoredRows, &pb.BackupCursor{Start: start, End: end})
	}
	request := &pb.Request{Body: &pb.Request_Occupancy{Occupancy: occupancy}}
	err = c.router.CallSpan(ctx, nil, rowcodec.MaxRow, request, func(response *pb.Response) {
		switch restore, row := response.Occupancy.Restore, response.Occupancy.OccupiedRow; {
		case restore != nil && restore.Phase != pb.RestoreState_FINISHED && restore.BackupId != step.BackupId:
			refusal = fmt.Errorf("%w: the cluster has an incomplete %s; finish that, or start from empty data directories", ErrRestoreRefused, pb.DescribeImport(restore.BackupId))
		case restore.GetPhase() == pb.RestoreState_IMPORTING:
			// Concurrent calls of BeginRestore give the shards different timestamps.
			importTimestamp = max(importTimestamp, restore.Timestamp)
		case restore.GetPhase() == pb.RestoreState_FINISHED && restore.BackupId == step.BackupId:
			finishedTimestamp = max(finishedTimestamp, restore.Timestamp)
		case len(row) > 0 && refusal == nil:
			table, _ := rowcodec.SplitRowKey(row)
			refusal = fmt.Errorf("%w: the cluster is not empty: table %q has data", ErrRestoreRefused, table)
		}
	})
	if importTimestamp != 0 {
		// The shards that have finished have data.
		importTimestamp, refusal = max(importTimestamp, finishedTimestamp), nil
	} else if finishedTimestamp != 0 {
		// The caller may have been interrupted after the last step, and not know that.
		refusal = fmt.Errorf("%w: the cluster is not empty: a restore of this backup has already completed, and later commits are kept", ErrRestoreRefused)
	}
	return importTimestamp, cmp.Or(c.internals.ConvertError(err), refusal)
}

func (c *Client) sendRestoreStep(ctx context.Context, step *pb.RestoreState) error {
	step.TimelineId = c.GetImportTimelineID()
	return c.convertRestoreError(c.router.CallSpan(ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_Restore{Restore: step}}, nil))
}

func (c *Client) convertRestoreError(err error) error {
	switch code, _ := routing.GetFailureCode(err); code {
	case pb.Failure_INVALID:
		return fmt.Errorf("%w: %s", ErrRestoreRefused, err.Error())
	case pb.Failure_TOO_OLD:
		return newTimelineChangeError()
	default:
		return c.internals.ConvertError(err)
	}
}

// ImportBackupChunk writes a result of ReadBackupChunk. Chunks may be imported in any
// order, concurrently and repeatedly. If startsShard is set, the chunk's first row
// becomes the first of a shard.
func (c *Client) ImportBackupChunk(ctx context.Context, backupID string, encoded []byte, startsShard bool) error {
	chunk := &pb.BackupChunk{}
	if err := cmp.Or(chunk.UnmarshalVTUnsafe(encoded), rowcodec.ValidateChunk(chunk, nil, rowcodec.MaxRow)); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedBackup, err)
	}
	first, end := rowcodec.GetChunkSpan(chunk)
	for start := first; bytes.Compare(start, end) < 0; {
		var next []byte
		_, err := c.router.Call(ctx, start, func(shardEnd []byte) *pb.Request {
			command := &pb.ImportCommand{BackupId: backupID, Chunk: chunk, TimelineId: c.GetImportTimelineID()}
			if next = rowcodec.GetLesserRow(shardEnd, end); !bytes.Equal(start, first) || !bytes.Equal(next, end) {
				command.Chunk = rowcodec.SelectChunkRows(chunk, start, next)
			}
			return &pb.Request{Start: start, End: next, Body: &pb.Request_Import{Import: command}}
		})
		if err != nil {
			return c.convertRestoreError(err)
		}
		start = next
	}
	if !startsShard || first == nil {
		return nil
	}
	_, err := c.router.CallRow(ctx, first, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
	return c.internals.ConvertError(err)
}

// startRestoredHistory has no effect unless a shard is importing the backup.
func (c *Client) startRestoredHistory(ctx context.Context, backupID string) error {
	// No row has this prefix, so a shard that has finished answers after its first row.
	timestamp, err := c.inspectShards(ctx, &pb.RestoreState{BackupId: backupID, MetadataPrefix: rowcodec.MaxRow}, nil)
	if errors.Is(err, ErrRestoreRefused) {
		return nil
	}
	if err != nil || timestamp == 0 {
		return err
	}
	if err := c.checkImportHistory(ctx, timestamp); err != nil {
		return err
	}
	request := &pb.StartHistoryRequest{Timestamp: timestamp, TimelineId: c.GetImportTimelineID()}
	// If the coordinators have ignored the request because of its timeline, the history shows that.
	if _, err = routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.StartHistory, request); err != nil {
		return err
	}
	return c.followImportHistory(ctx, timestamp)
}

// FinishRestore registers the backup's observers and makes the cluster serve again. Every
// chunk of the backup must have been imported. It is safe to repeat.
func (c *Client) FinishRestore(ctx context.Context, backupID string, subscriptions []client.Subscription) error {
	step := &pb.RestoreState{Phase: pb.RestoreState_FINISHED, BackupId: backupID}
	for _, subscription := range subscriptions {
		if err := c.internals.ValidateSubscription(subscription); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformedBackup, err)
		}
	}
	if err := c.startRestoredHistory(ctx, backupID); err != nil {
		return err
	}
	// A View must not choose a stable timestamp below the restored data. A store learns
	// of the new history with that timestamp, and so before it serves a restored row.
	now, err := c.cluster.AllocateTimestamp(ctx)
	for stable := client.Timestamp(0); err == nil && stable < now; {
		if stable, err = c.cluster.GetStableTimestamp(ctx); err == nil && stable < now {
			err = rpc.Sleep(ctx, stablePollInterval)
		}
	}
	if err != nil {
		return err
	}
	for _, subscription := range subscriptions {
		registrationTimestamp := min(max(subscription.RegistrationTimestamp, migration.UnknownRegistrationTimestamp), now)
		step.ObservedColumns = append(step.ObservedColumns, c.internals.BuildObservedColumn(subscription, registrationTimestamp, now))
	}
	return c.sendRestoreStep(ctx, step)
}
