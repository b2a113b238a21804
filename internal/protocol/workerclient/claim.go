package workerclient

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/patch"
	"github.com/cutwater/cutwater/proto/pb"
)

// NotifiedRow is a row with notifications, the newest of them at Timestamp.
type NotifiedRow struct {
	Row       string
	Timestamp client.Timestamp
}

// Claim is a lease on some notified rows, renewed until Finish is called. It
// only avoids redundant work: two claims can hold the same row. It outlasts a change of the rows' leader.
type Claim struct {
	// Rows is sorted, and must not be modified.
	Rows []NotifiedRow
	// RemainingRowCount counts the store's rows that did not fit in the claim.
	RemainingRowCount int
	// IsRetry reports that the rows have failed before.
	IsRetry bool
	// WaitingObservers names the observers whose runs a full backlog of the rows' shards has held
	// up, directly or through others. Pass them as client.WriteOptions.DrainedObservers, or a cycle deadlocks.
	WaitingObservers []string
	// IsPaced is set by the worker. It is client.WriteOptions.IsPaced for Report.
	IsPaced bool

	client       *Client
	subscription client.Subscription
	id           uint64
	stopRenewal  context.CancelFunc
}

// ClaimRows waits up to about a second for notified rows on one store, and returns
// nil if there are none. The claim is renewed while ctx lasts.
func (c *Client) ClaimRows(ctx context.Context, storeID StoreID, subscription client.Subscription, maxRowCount int) (*Claim, error) {
	return c.requestClaim(ctx, storeID, subscription, &pb.ClaimRequest{MaxRowCount: uint32(maxRowCount)}, nil)
}

// requestClaim calls keepCells for each row that comes with cells.
func (c *Client) requestClaim(ctx context.Context, storeID StoreID, subscription client.Subscription, request *pb.ClaimRequest, keepCells func(row string, cells []*pb.Cell, rowCount int)) (*Claim, error) {
	request.Observer = subscription.Observer
	response, err := c.router.CallStore(ctx, uint64(storeID), &pb.Request{Body: &pb.Request_Claim{Claim: request}})
	if err != nil || len(response.Claim.GetRows()) == 0 {
		return nil, c.internals.ConvertError(err)
	}
	claim := &Claim{
		RemainingRowCount: int(response.Claim.RemainingRowCount), IsRetry: response.Claim.IsRetry, WaitingObservers: response.Claim.WaitingObservers,
		Rows: make([]NotifiedRow, 0, len(response.Claim.Rows)), client: c, subscription: subscription, id: response.Claim.ClaimId,
	}
	tablePrefix := rowcodec.EncodeRowKey(subscription.Table, "")
	for _, row := range response.Claim.Rows {
		// Shards of another table can have an observer of the same name.
		if rowName, isInTable := bytes.CutPrefix(row.Row, tablePrefix); isInTable {
			claim.Rows = append(claim.Rows, NotifiedRow{Row: string(rowName), Timestamp: client.Timestamp(row.Timestamp)})
			// Without its cells, the row's transaction reads them.
			if len(row.Cells) > 0 && patch.DecodeCells(row.Cells) == nil {
				keepCells(claim.Rows[len(claim.Rows)-1].Row, row.Cells, len(response.Claim.Rows))
			}
		}
	}
	if len(claim.Rows) == 0 {
		return nil, nil
	}
	slices.SortFunc(claim.Rows, func(first, second NotifiedRow) int { return cmp.Compare(first.Row, second.Row) })
	ctx, claim.stopRenewal = context.WithCancel(ctx)
	claim.startRenewals(ctx)
	return claim, nil
}

// RowResult says what became of one claimed row.
type RowResult struct {
	Row string
	// ProcessedThrough clears the row's notifications up to this timestamp. Every
	// change up to it must be reflected in a committed transaction.
	ProcessedThrough client.Timestamp
	// PartialProgress is such a timestamp for a row that stays notified. It only raises the watermark.
	PartialProgress client.Timestamp
	// Err makes the row wait before it is claimed again. Unless IsTransient
	// holds for it, it counts toward quarantine.
	Err error
}

// Report releases rows of the claim.
func (c *Claim) Report(ctx context.Context, results []RowResult) error {
	rows := make([]*pb.NotifiedRow, len(results))
	for index, result := range results {
		rows[index] = &pb.NotifiedRow{Row: rowcodec.EncodeRowKey(c.subscription.Table, result.Row), Timestamp: uint64(result.ProcessedThrough)}
		rows[index].PartialProgressTimestamp = uint64(result.PartialProgress)
		if result.Err != nil {
			rows[index].Cause, rows[index].IsWaiting = fmt.Sprintf("%.500s", result.Err), client.IsTransient(result.Err)
		}
	}
	slices.SortFunc(rows, func(first, second *pb.NotifiedRow) int { return bytes.Compare(first.Row, second.Row) })
	rowKeys := make(routing.RowSlice, len(rows))
	call := routing.RowsCall{Rows: rowKeys, Build: func(low, high int) *pb.Request {
		request := &pb.FinishClaimRequest{Observer: c.subscription.Observer, ClaimId: c.id, Rows: rows[low:high]}
		return &pb.Request{IsPaced: c.IsPaced, Body: &pb.Request_FinishClaim{FinishClaim: request}}
	}}
	for index, row := range rows {
		rowKeys[index] = row.Row
	}
	return c.client.internals.ConvertError(c.client.router.CallRows(ctx, call))
}

// Finish stops renewing the claim. Rows that were not reported are soon offered again.
func (c *Claim) Finish() { c.stopRenewal() }
