package workerclient

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxRoundTransactionCount is how many transactions can share the snapshot of a Round.
const maxRoundTransactionCount = 32

// Round lets a worker claim rows together with their cells, and process them in several
// transactions that need no read of their own. It is safe for concurrent use.
//
// The start timestamps of those transactions are consecutive. No commit timestamp can lie
// between them, so all read one snapshot.
type Round struct {
	client    *Client
	timestamp uint64
	timeline  client.Timeline
	// transactionCount is shared with the results of SplitRows.
	transactionCount *atomic.Uint64

	mutex sync.Mutex
	rows  map[[2]string]fetchedRow
}

// fetchedRow has a cell for each of columns. Round.rows is keyed by table and row.
type fetchedRow struct {
	columns []string
	cells   []*pb.Cell
	// hashes has the hash of each value that a transaction has taken, and zero for the others.
	hashes []uint64
}

// BeginRound starts a round on a snapshot with everything committed before the call.
func (c *Client) BeginRound(ctx context.Context) (*Round, error) {
	timestamp, err := c.router.AllocateTimestamps(ctx, maxRoundTransactionCount)
	if err != nil {
		return nil, err
	}
	return &Round{client: c, timestamp: timestamp, timeline: c.GetTimeline(), transactionCount: new(atomic.Uint64)}, nil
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
		r.rows[[2]string{subscription.Table, row}] = fetchedRow{columns, cells, make([]uint64, len(cells))}
	})
}

// Begin starts a transaction on the round's snapshot. Once its timestamps are used up or a new
// timeline has begun, it starts one on a later snapshot.
func (r *Round) Begin(ctx context.Context) (*client.Transaction, error) {
	if index := r.transactionCount.Add(1) - 1; index < maxRoundTransactionCount {
		// The transaction detects a timeline that begins after this comparison.
		transaction := r.client.internals.BeginAt(r.timestamp+index, r.takeCells)
		if r.client.GetTimeline() == r.timeline {
			return transaction, nil
		}
	}
	return r.client.Begin(ctx)
}

// SplitRows moves the cells of the rows of table to a new Round on the same snapshot. Their memory is then
// freed with the batch of those rows, however long the other batches take.
func (r *Round) SplitRows(table string, rows []string) *Round {
	part := &Round{client: r.client, timestamp: r.timestamp, timeline: r.timeline, transactionCount: r.transactionCount}
	part.rows = make(map[[2]string]fetchedRow, len(rows))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, row := range rows {
		key := [2]string{table, row}
		part.rows[key] = r.rows[key]
		delete(r.rows, key)
	}
	return part
}

// takeCells sets cells[i] to the fetched cell of keys[i], if there is one. The caller owns the value.
func (r *Round) takeCells(keys []client.Key, cells []*pb.Cell) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var row fetchedRow
	for index, key := range keys {
		if index == 0 || key.Row != keys[index-1].Row || key.Table != keys[index-1].Table {
			row = r.rows[[2]string{key.Table, key.Row}]
		}
		if position := slices.Index(row.columns, key.Column); position >= 0 && position < len(row.cells) {
			cells[index] = row.takeCell(position)
		}
	}
}

var valueHashSeed = maphash.MakeSeed()

// takeCell returns the cell itself to the first caller, which saves a copy of each value. A later caller,
// such as a retry, gets a copy, or nil if the first has modified the value.
func (r fetchedRow) takeCell(position int) *pb.Cell {
	cell := r.cells[position]
	switch hash := maphash.Bytes(valueHashSeed, cell.Value) | 1; r.hashes[position] {
	case 0:
		r.hashes[position] = hash
		return cell
	case hash:
		return cell.CloneVT()
	default:
		return nil
	}
}
