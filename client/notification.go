package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// This file is the protocol under package observer, which most programs should
// use instead.

// Subscription names an observer and the column whose changes notify it.
type Subscription struct {
	Observer, Table, Column string
	// BackfillTimestamp, if not zero, is the timestamp of the notifications of the cells
	// that existed at registration. IsBackfilling is set until the shards have written
	// them all. BackfillColumn, if set, is the column of those cells. Only Subscribe and
	// ListSubscriptions use these three.
	BackfillTimestamp Timestamp
	BackfillColumn    string
	IsBackfilling     bool
}

func (s Subscription) getSpan() (start, end []byte, err error) {
	if s.Observer == "" || len(s.Observer) > MaxTableLength {
		return nil, nil, fmt.Errorf("observer name %.100q must have 1 to %d bytes", s.Observer, MaxTableLength)
	}
	if err := (Key{Table: s.Table, Column: s.Column}).validate(); err != nil {
		return nil, nil, err
	}
	return Range{Table: s.Table}.getSpan()
}

// Subscribe makes every later commit to the column write a notification, by any
// client. It is safe to repeat: a shard starts a backfill only if it has had none.
func (c *Client) Subscribe(ctx context.Context, subscription Subscription) error {
	start, end, err := subscription.getSpan()
	if err != nil {
		return err
	}
	return convertError(c.router.CallSpan(ctx, start, end, &pb.Request{Body: &pb.Request_Observe{Observe: subscription.buildColumn()}}, nil))
}

func (s Subscription) buildColumn() *pb.ObservedColumn {
	column := &pb.ObservedColumn{
		Observer: s.Observer, TablePrefix: encodeRowKey(s.Table, ""), Column: []byte(s.Column),
		BackfillTimestamp: uint64(s.BackfillTimestamp), BackfillColumn: []byte(s.BackfillColumn),
	}
	if s.IsBackfilling && s.BackfillTimestamp != 0 {
		column.BackfillRow = column.TablePrefix
	}
	return column
}

// Unsubscribe removes an observer and its notifications. It is safe to repeat.
func (c *Client) Unsubscribe(ctx context.Context, observer string) error {
	// A split leaves the subscription in shards outside the table, and a merge would bring it back.
	request := &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: observer}}}
	return convertError(c.router.CallSpan(ctx, nil, mvcc.MaxRow, request, nil))
}

// StoreID identifies a store for the life of its disk.
type StoreID uint64

// StoreLoad is what a worker has measured of one store.
type StoreLoad struct {
	StoreID StoreID
	// Load is the share of one worker that the store's rows need.
	Load float64
	// IsFailing reports that the worker cannot claim or commit the store's rows.
	IsFailing bool
}

// WorkerReport describes a worker's part in one observer.
type WorkerReport struct {
	// WorkerID is random. Name is for status.
	WorkerID       uint64
	Name, Observer string
	// Stores has the stores of the last assignment.
	Stores           []StoreLoad
	RepeatedRowCount uint64
	// IsLeaving gives up the stores at once.
	IsLeaving bool
}

// RequestAssignment returns the stores from which a worker is to claim rows, if
// any, and the delay after which it must call again to keep them. An assignment
// only avoids small batches: any worker may claim from any store.
func (c *Client) RequestAssignment(ctx context.Context, report WorkerReport) (storeIDs []StoreID, delay time.Duration, err error) {
	request := &pb.AssignmentRequest{
		WorkerId: report.WorkerID, WorkerName: report.Name, Observer: report.Observer, IsLeaving: report.IsLeaving,
		DirectoryVersion: c.router.GetDirectory().Version, Usage: rpc.ReadUsage(), RepeatedRowCount: report.RepeatedRowCount,
	}
	for _, store := range report.Stores {
		request.Stores = append(request.Stores, &pb.StoreLoad{NodeId: uint64(store.StoreID), Load: store.Load, IsFailing: store.IsFailing})
	}
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.AssignStores, request)
	if err != nil {
		return nil, 0, err
	}
	c.router.UpdateDirectory(response.Directory)
	for _, nodeID := range response.StoreNodeIds {
		storeIDs = append(storeIDs, StoreID(nodeID))
	}
	return storeIDs, time.Duration(response.DelayMilliseconds) * time.Millisecond, nil
}

// ListStores returns the stores that may have notifications to claim.
func (c *Client) ListStores(ctx context.Context) ([]StoreID, error) {
	if err := c.router.Refresh(ctx, mvcc.MaxRow); err != nil {
		return nil, err
	}
	var storeIDs []StoreID
	for nodeID, store := range c.router.GetDirectory().Stores {
		if !store.IsLost {
			storeIDs = append(storeIDs, StoreID(nodeID))
		}
	}
	return storeIDs, nil
}

// CountStores returns the number of stores that the client has heard of, lost ones included,
// which bounds those that a transaction can touch. It sends no request.
func (c *Client) CountStores() int { return len(c.router.GetDirectory().Stores) }

// NotifiedRow is a row with notifications, the newest of them at Timestamp.
type NotifiedRow struct {
	Row       string
	Timestamp Timestamp
}

// Claim is a lease on some notified rows, renewed until Finish is called. It
// only avoids redundant work: two claims can hold the same row.
type Claim struct {
	// Rows is sorted.
	Rows []NotifiedRow
	// RemainingRowCount counts the store's rows that did not fit in the claim.
	RemainingRowCount int
	// IsRetry reports that the rows have failed before.
	IsRetry bool

	client       *Client
	subscription Subscription
	id           uint64
	stopRenewal  context.CancelFunc
}

// ClaimRows waits up to about a second for notified rows on one store, and returns
// nil if there are none. The claim is renewed while ctx lasts.
func (c *Client) ClaimRows(ctx context.Context, storeID StoreID, subscription Subscription, maxRowCount int) (*Claim, error) {
	request := &pb.ClaimRequest{Observer: subscription.Observer, MaxRowCount: uint32(maxRowCount)}
	response, err := c.router.CallStore(ctx, uint64(storeID), &pb.Request{Body: &pb.Request_Claim{Claim: request}})
	if err != nil || len(response.Claim.GetRows()) == 0 {
		return nil, convertError(err)
	}
	claim := &Claim{
		RemainingRowCount: int(response.Claim.RemainingRowCount), IsRetry: response.Claim.IsRetry,
		client: c, subscription: subscription, id: response.Claim.ClaimId,
	}
	tablePrefix := encodeRowKey(subscription.Table, "")
	for _, row := range response.Claim.Rows {
		// Shards of another table can have an observer of the same name.
		if rowName, isInTable := bytes.CutPrefix(row.Row, tablePrefix); isInTable {
			claim.Rows = append(claim.Rows, NotifiedRow{Row: string(rowName), Timestamp: Timestamp(row.Timestamp)})
		}
	}
	if len(claim.Rows) == 0 {
		return nil, nil
	}
	slices.SortFunc(claim.Rows, func(first, second NotifiedRow) int { return cmp.Compare(first.Row, second.Row) })
	ctx, claim.stopRenewal = context.WithCancel(ctx)
	go rpc.Repeat(ctx, pb.RenewalInterval, func() {
		_, _ = c.router.CallStore(ctx, uint64(storeID), &pb.Request{Body: &pb.Request_RenewClaim{RenewClaim: &pb.RenewClaimRequest{ClaimId: claim.id}}})
	})
	return claim, nil
}

// RowResult says what became of one claimed row.
type RowResult struct {
	Row string
	// ProcessedThrough clears the row's notifications up to this timestamp. Every
	// change up to it must be reflected in a committed transaction.
	ProcessedThrough Timestamp
	// Err makes the row wait before it is claimed again. Unless IsTransient
	// holds for it, it counts toward quarantine.
	Err error
}

// Report gives back rows of the claim.
func (c *Claim) Report(ctx context.Context, results []RowResult) error {
	rows := make([]*pb.NotifiedRow, len(results))
	for index, result := range results {
		rows[index] = &pb.NotifiedRow{Row: encodeRowKey(c.subscription.Table, result.Row), Timestamp: uint64(result.ProcessedThrough)}
		if result.Err != nil {
			rows[index].Cause, rows[index].IsWaiting = fmt.Sprintf("%.500s", result.Err), IsTransient(result.Err)
		}
	}
	slices.SortFunc(rows, func(first, second *pb.NotifiedRow) int { return bytes.Compare(first.Row, second.Row) })
	call := routing.RowsCall{Build: func(low, high int) *pb.Request {
		request := &pb.FinishClaimRequest{Observer: c.subscription.Observer, ClaimId: c.id, Rows: rows[low:high]}
		return &pb.Request{Body: &pb.Request_FinishClaim{FinishClaim: request}}
	}}
	for _, row := range rows {
		call.Rows = append(call.Rows, row.Row)
	}
	return convertError(c.client.router.CallRows(ctx, call))
}

// Finish stops renewing the claim. Rows that were not reported are soon offered again.
func (c *Claim) Finish() { c.stopRenewal() }

// BlockedRow is a notified row whose observer has failed, and will be retried.
type BlockedRow struct {
	Row   string `json:"row"`
	Cause string `json:"cause"`
	// Quarantined is true after repeated failures that the row itself caused.
	Quarantined bool `json:"quarantined"`
	// Timestamp is that of the oldest change that is waiting.
	Timestamp Timestamp `json:"timestamp"`
}

// Progress is how far an observer has come.
type Progress struct {
	// Processed is a timestamp up to which every change has been processed by a
	// transaction that committed before GetProgress returned.
	Processed Timestamp
	// ProcessedExceptQuarantined is Processed without regard to quarantined rows.
	ProcessedExceptQuarantined Timestamp
	// Stable is a timestamp up to which every change has been notified, and so is
	// accounted for in the other fields.
	Stable Timestamp
	// Backlog counts the notified rows, apart from BlockedRows.
	Backlog int
	// BlockedRows has the oldest such rows of each shard.
	BlockedRows []BlockedRow
	// BlockedCount counts all blocked rows, and QuarantinedCount the quarantined ones.
	BlockedCount, QuarantinedCount int
	// IsBackfilling reports that cells from before the registration are unprocessed.
	// Processed is then zero.
	IsBackfilling bool
}

// GetProgress asks every shard of the observed table.
func (c *Client) GetProgress(ctx context.Context, subscription Subscription) (Progress, error) {
	start, end, err := subscription.getSpan()
	if err != nil {
		return Progress{}, err
	}
	progress := Progress{Processed: math.MaxUint64, ProcessedExceptQuarantined: math.MaxUint64, Stable: math.MaxUint64}
	err = c.visitProgress(ctx, start, end, subscription.Observer, func(shard *pb.ProgressResponse) {
		progress.Processed = min(progress.Processed, Timestamp(shard.ProcessedTimestamp))
		progress.ProcessedExceptQuarantined = min(progress.ProcessedExceptQuarantined, Timestamp(shard.ProcessedExceptQuarantined))
		progress.Stable = min(progress.Stable, Timestamp(shard.StableTimestamp))
		progress.IsBackfilling = progress.IsBackfilling || shard.IsBackfilling
		progress.Backlog += int(shard.Backlog)
		progress.BlockedCount += int(shard.BlockedCount)
		progress.QuarantinedCount += int(shard.QuarantinedCount)
		for _, row := range shard.BlockedRows {
			progress.BlockedRows = append(progress.BlockedRows, BlockedRow{decodeKey(row.Row, nil).Row, row.Cause, row.IsQuarantined, Timestamp(row.Timestamp)})
		}
	})
	if err != nil {
		return Progress{}, err
	}
	return progress, nil
}

// GetStableTimestamp returns the least stable timestamp of all shards: nothing
// more can commit at or below it.
func (c *Client) GetStableTimestamp(ctx context.Context) (Timestamp, error) {
	stable := Timestamp(math.MaxUint64)
	err := c.visitProgress(ctx, nil, mvcc.MaxRow, "", func(shard *pb.ProgressResponse) { stable = min(stable, Timestamp(shard.StableTimestamp)) })
	if err != nil {
		return 0, err
	}
	return stable, nil
}

func (c *Client) visitProgress(ctx context.Context, start, end []byte, observer string, visit func(*pb.ProgressResponse)) error {
	request := &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{Observer: observer}}}
	return convertError(c.router.CallSpan(ctx, start, end, request, func(response *pb.Response) { visit(response.Progress) }))
}
