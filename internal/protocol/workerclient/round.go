package workerclient

import (
	"context"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxRoundTransactionCount is how many transactions can share the snapshot of a Round.
const maxRoundTransactionCount = 8

// Round lets a worker claim rows together with their cells, and process them in several
// transactions that need no read of their own. It is safe for concurrent use.
//
// The start timestamps of those transactions are consecutive. No commit timestamp can lie
// between them, so all read one snapshot.
type Round struct {
	client    *Client
	timestamp uint64

	mutex            sync.Mutex
	transactionCount uint64
	rows             map[[2]string]fetchedRow
}

// fetchedRow has a cell for each of columns. Round.rows is keyed by table and row.
type fetchedRow struct {
	columns []string
	cells   []*pb.Cell
}

// BeginRound starts a round on a snapshot with everything committed before the call.
func (c *Client) BeginRound(ctx context.Context) (*Round, error) {
	timestamp, err := c.router.AllocateTimestamps(ctx, maxRoundTransactionCount)
	if err != nil {
		return nil, err
	}
	return &Round{client: c, timestamp: timestamp}, nil
}

// GetSchedule returns the instants at which the cluster's gateways and workers begin their rounds.
func (c *Client) GetSchedule() pacing.Schedule { return c.router.GetSchedule() }

// FindCachedShardID returns zero if the shard of the row is not cached.
func (c *Client) FindCachedShardID(table, row string) uint64 {
	return c.router.FindCachedShardID(rowcodec.EncodeRowKey(table, row))
}

// GetTimestamp returns the timestamp of the round's snapshot.
func (r *Round) GetTimestamp() client.Timestamp { return client.Timestamp(r.timestamp) }

// ClaimRows is Client.ClaimRows without the wait. It also fetches columns of each row. A
// row whose Timestamp is above the round's must be processed by a later transaction.
func (r *Round) ClaimRows(ctx context.Context, storeID StoreID, subscription client.Subscription, maxRowCount int, columns []string) (*Claim, error) {
	request := &pb.ClaimRequest{MaxRowCount: uint32(maxRowCount), Timestamp: r.timestamp}
	columns = slices.Compact(slices.Sorted(slices.Values(columns)))
	for _, column := range columns {
		request.Columns = append(request.Columns, []byte(column))
	}
	return r.client.requestClaim(ctx, storeID, subscription, request, func(row string, cells []*pb.Cell, rowCount int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.rows == nil {
			r.rows = make(map[[2]string]fetchedRow, rowCount)
		}
		r.rows[[2]string{subscription.Table, row}] = fetchedRow{columns, cells}
	})
}

// Begin starts a transaction on the round's snapshot. Once its timestamps are used up,
// it starts one on a later snapshot.
func (r *Round) Begin(ctx context.Context) (*client.Transaction, error) {
	r.mutex.Lock()
	index := r.transactionCount
	r.transactionCount++
	r.mutex.Unlock()
	if index >= maxRoundTransactionCount {
		return r.client.Begin(ctx)
	}
	return r.client.internals.BeginAt(r.timestamp+index, r.takeCells), nil
}

// takeCells sets cells[i] to the fetched cell of keys[i], if there is one. Each is returned
// once, so its caller owns the value.
func (r *Round) takeCells(keys []client.Key, cells []*pb.Cell) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var row fetchedRow
	for index, key := range keys {
		if index == 0 || key.Row != keys[index-1].Row || key.Table != keys[index-1].Table {
			row = r.rows[[2]string{key.Table, key.Row}]
		}
		if position := slices.Index(row.columns, key.Column); position >= 0 && position < len(row.cells) {
			cells[index], row.cells[position] = row.cells[position], nil
		}
	}
}
