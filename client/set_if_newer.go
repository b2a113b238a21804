package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/process/singlecore"
	"github.com/cutwater/cutwater/internal/protocol/drainrate"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	versionNumberLength = 8
	// maxConditionalRowCount bounds a request. A store reads its cells one after another,
	// from disk at worst, while they are locked.
	maxConditionalRowCount = 256
	// maxConditionalFramingBytes covers the lengths and the operation of a row with one mutation.
	maxConditionalFramingBytes = 20
)

// VersionedColumn is a column whose values carry a version number, such as the time of
// an event.
type VersionedColumn struct {
	Table, Column string
	// VersionOffset is the offset in each value of its version number, a big-endian int64.
	VersionOffset uint8
	// FormatLength is the number of leading bytes that name a value's encoding, at most
	// VersionOffset. Values that differ in them have no order.
	FormatLength uint8
}

// RowValue is a value for one row of a VersionedColumn.
type RowValue struct {
	Row   string
	Value []byte
}

// SetOutcome is what SetIfNewer did with a value.
type SetOutcome int

const (
	// SetWritten means that the cell was absent or older, and that the value is committed.
	SetWritten = SetOutcome(pb.ConditionalWriteResponse_WRITTEN)
	// SetSuperseded means that the cell has a greater version number.
	SetSuperseded = SetOutcome(pb.ConditionalWriteResponse_SUPERSEDED)
	// SetIdentical means that the cell had the value already.
	SetIdentical = SetOutcome(pb.ConditionalWriteResponse_IDENTICAL)
	// SetUnordered means that the cell keeps a different value, which has the same version
	// number or another format. A transaction can decide between the two.
	SetUnordered = SetOutcome(pb.ConditionalWriteResponse_UNORDERED)
)

// SetResult is the result of SetIfNewer for one value.
type SetResult struct {
	// Index is that of the value in the call.
	Index int
	// Unless Err is set, Outcome is valid, and Timestamp is the commit timestamp of the cell.
	Outcome   SetOutcome
	Timestamp Timestamp
	// After any error, the value may have been written. It is safe to send again.
	Err error
}

// SetIfNewer commits each value whose version number is greater than that of its cell.
// It takes two round trips where a transaction takes six, and it waits for locks and never
// conflicts. Transactions, observers and snapshots see each value as a transaction of
// its own. The rows must be distinct.
//
// report gets one result for each value, as soon as its shard has answered, and is
// called concurrently. SetIfNewer keeps no value that it has reported, and returns after
// the last. It retries a shard that has no leader until ctx ends. It fails with
// ErrSnapshotTooOld if a new history begins, or if the coordinators are out of reach for
// longer than the retention.
func (c *Client) SetIfNewer(ctx context.Context, column VersionedColumn, values []RowValue, report func([]SetResult)) {
	c.SetIfNewerWithOptions(ctx, WriteOptions{}, column, values, report)
}

// SetIfNewerWithOptions is SetIfNewer with options for each value.
func (c *Client) SetIfNewerWithOptions(ctx context.Context, options WriteOptions, column VersionedColumn, values []RowValue, report func([]SetResult)) {
	s := &conditionalSet{router: c.router, options: options.addContextOptions(ctx), column: column, report: report, pin: c.slowCallPin, endPin: func() {}}
	sorted := make([]conditionalRow, len(values))
	for index, value := range values {
		sorted[index] = conditionalRow{RowValue: value, index: index}
	}
	slices.SortFunc(sorted, func(first, second conditionalRow) int {
		return cmp.Or(strings.Compare(first.Row, second.Row), first.index-second.index)
	})
	rows := sorted[:0]
	for _, row := range sorted {
		if err := column.validateValue(row.RowValue, len(rows) > 0 && rows[len(rows)-1].Row == row.Row); err != nil {
			s.failRows([]conditionalRow{row}, err)
		} else {
			rows = append(rows, row)
		}
	}
	s.writeRows(ctx, rows)
	s.retries.Wait()
	s.endPin()
}

func (c VersionedColumn) validateValue(value RowValue, isRepeated bool) error {
	key, minLength := Key{Table: c.Table, Row: value.Row, Column: c.Column}, int(c.VersionOffset)+versionNumberLength
	switch {
	case isRepeated:
		return fmt.Errorf("%w: %s has more than one value", ErrInvalidKey, key)
	case len(value.Value) > MaxRowWriteBytes:
		return fmt.Errorf("%w: value of %s has %d bytes; the limit is %d", ErrTooLarge, key, len(value.Value), MaxRowWriteBytes)
	case len(value.Value) < minLength:
		return fmt.Errorf("value of %s has %d bytes; VersionOffset %d requires at least %d", key, len(value.Value), c.VersionOffset, minLength)
	default:
		return key.validate()
	}
}

// minPacedConditionalRequestCount is lower than the limit for transactions. A conditional write waits
// for only one tick, and the batches of all gateways then share its entries and fsyncs.
const minPacedConditionalRequestCount = 8

// conditionalSet is one call of SetIfNewer.
type conditionalSet struct {
	router  *routing.Router
	options WriteOptions
	column  VersionedColumn
	report  func([]SetResult)
	// startTimestamp is allocated before the first request, and so separates the commits of
	// this call from those of earlier ones. It is never replaced: with a later one, a value that
	// an unanswered request has written could be written again after its deletion.
	startTimestamp uint64
	pin            *slowCallPin
	// endPin ends the pin of startTimestamp.
	endPin  func()
	retries sync.WaitGroup
}

// conditionalRow has a nil Value once it is reported, or has passed to a retry.
type conditionalRow struct {
	RowValue
	index int
	// unanswered has the requests that may have written the value.
	unanswered unansweredRequests
}

// writeRows reports each of rows, which are sorted, or passes it to a retry.
func (s *conditionalSet) writeRows(ctx context.Context, rows []conditionalRow) {
	if s.startTimestamp == 0 && len(rows) > 0 {
		// Until this succeeds, all rows stay in one goroutine.
		var err error
		if s.startTimestamp, err = s.router.AllocateTimestamp(ctx); err != nil {
			s.handleError(ctx, rows, cmp.Or(context.Cause(ctx), err))
			return
		}
		s.endPin = s.pin.pinAfterDelay(ctx, s.startTimestamp)
	}
	rowKeys := make(routing.RowSlice, len(rows))
	call := routing.RowsCall{
		Rows:                 rowKeys,
		MinPacedRequestCount: minPacedConditionalRequestCount,
		Build:                func(low, high int) *pb.Request { return s.buildRequest(rows[low:high]) },
		Handle: func(low, high int, response *pb.Response) (int, error) {
			s.reportOutcomes(ctx, rows[low:high], response.ConditionalWrite)
			// The store holds a request of which every row is locked.
			s.startRetry(ctx, rows[low:high], 0, errors.New("another write holds the lock"))
			return high - low, nil
		},
		HandleError: func(low, high int, err error) { s.handleError(ctx, rows[low:high], err) },
	}
	for index, row := range rows {
		rowKeys[index] = rowcodec.EncodeRowKey(s.column.Table, row.Row)
	}
	for low := 0; low < len(rows); call.Cuts = append(call.Cuts, low) {
		low += queue.CountPrefix(rows[low:min(low+maxConditionalRowCount, len(rows))], rpc.MaxBatchBytes, s.countBytes)
	}
	if err := s.router.CallRows(ctx, call); err != nil {
		s.handleError(ctx, rows, cmp.Or(context.Cause(ctx), err))
	}
}

// countBytes returns at least the size of row in a batch.
func (s *conditionalSet) countBytes(row conditionalRow) int {
	return len(s.column.Table) + len(row.Row) + len(s.column.Column) + len(row.Value) + maxConditionalFramingBytes
}

func (s *conditionalSet) buildRequest(rows []conditionalRow) *pb.Request {
	singlecore.Yield()
	byteCount := 0
	for index := range rows {
		rows[index].unanswered.add(rows[0].Row)
		byteCount += s.countBytes(rows[index])
	}
	var key, previousKey []byte
	batch, column := make(rowcodec.Batch, 0, byteCount), []byte(s.column.Column)
	for _, row := range rows {
		key, previousKey = rowcodec.AppendRowKey(previousKey[:0], s.column.Table, row.Row), key
		batch = batch.AppendMutation(previousKey, key, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: column, Value: row.Value})
	}
	return &pb.Request{IsPaced: s.options.IsPaced, Body: &pb.Request_ConditionalWrite{ConditionalWrite: &pb.ConditionalWriteRequest{
		Rows: batch, VersionOffset: uint32(s.column.VersionOffset), FormatLength: uint32(s.column.FormatLength),
		StartTimestamp:  s.startTimestamp,
		UsesDiskReserve: s.options.UsesDiskReserve, IsBulk: s.options.IsBulk,
	}}}
}

// reportOutcomes reports the rows that were not locked.
func (s *conditionalSet) reportOutcomes(ctx context.Context, rows []conditionalRow, response *pb.ConditionalWriteResponse) {
	results := make([]SetResult, 0, len(rows))
	var ambiguous []ambiguousResult
	if handleReport := drainrate.GetReportHandler(ctx); handleReport != nil {
		handleReport(rows[0].Row, response.Queue)
	}
	for index, outcome := range response.Outcomes {
		row := &rows[index]
		if row.unanswered.removeLast(); outcome == pb.ConditionalWriteResponse_LOCKED {
			continue
		}
		result := SetResult{Index: row.index, Outcome: SetOutcome(outcome), Timestamp: Timestamp(cmp.Or(response.CellTimestamps[index], response.CommitTimestamp))}
		if result.Outcome == SetIdentical && len(row.unanswered.earlierPrimaryRows) > 0 && uint64(result.Timestamp) > s.startTimestamp {
			ambiguous = append(ambiguous, ambiguousResult{result, row.unanswered.earlierPrimaryRows})
		} else {
			results = append(results, result)
		}
		*row = conditionalRow{}
	}
	if len(ambiguous) > 0 {
		s.retries.Go(func() { s.resolveWriters(ctx, ambiguous) })
	}
	s.report(results)
}

// handleError deals with those of rows that are not reported.
func (s *conditionalSet) handleError(ctx context.Context, rows []conditionalRow, err error) {
	if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
		s.startRetry(ctx, rows, timing.RenewalInterval, err)
	} else if failed := takeUnreported(rows); len(failed) > 0 {
		s.failRows(failed, convertError(err))
	}
}

// startRetry writes the unreported ones of rows after delay. If ctx has ended, they fail
// with its cause and with reason.
func (s *conditionalSet) startRetry(ctx context.Context, rows []conditionalRow, delay time.Duration, reason error) {
	if rows = takeUnreported(rows); len(rows) == 0 {
		return
	}
	s.retries.Go(func() {
		if rpc.Sleep(ctx, delay) == nil {
			s.writeRows(routing.WithoutUploadObserver(ctx), rows)
		} else {
			s.failRows(rows, fmt.Errorf("%w: %w", context.Cause(ctx), reason))
		}
	})
}

func takeUnreported(rows []conditionalRow) (taken []conditionalRow) {
	for index, row := range rows {
		if row.Value != nil {
			taken, rows[index] = append(taken, row), conditionalRow{}
		}
	}
	return taken
}

func (s *conditionalSet) failRows(rows []conditionalRow, err error) {
	results := make([]SetResult, len(rows))
	for index, row := range rows {
		results[index] = SetResult{Index: row.index, Err: err}
	}
	s.report(results)
}
