package dispatch

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/patch"
	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// claimBytesPerRow bounds the cells of a claim by the rows that its worker asked for.
	claimBytesPerRow = 16 << 10
	// maxClaimCellBytes leaves space in the message for the rows themselves.
	maxClaimCellBytes = rpc.MaxItemBytes / 4
	// rowsPerClaimRead is the unit in which a claim's cells are read in parallel.
	rowsPerClaimRead = leader.MaxResponseBytes / claimBytesPerRow
)

// claimRowsWithCells serves a claim that has a timestamp. That timestamp also starts an
// update of the stable timestamps, whose one probe to each peer confirms all the reads.
func (d *Dispatcher) claimRowsWithCells(c leader.Call, request *pb.ClaimRequest) *pb.ClaimResponse {
	confirmed := d.Leaders.AdvanceStableTimestampsTo(request.Timestamp)
	response := d.takeBatch(request)
	if response == nil || len(request.Columns) == 0 {
		return response
	}
	select {
	case <-confirmed:
	case <-time.After(d.Router.GetSchedule().GetPeriod()):
	}
	// The claim table keeps the original rows, and must not keep their cells.
	rows := make([]*pb.NotifiedRow, len(response.Rows))
	for index, row := range response.Rows {
		rows[index] = &pb.NotifiedRow{Row: row.Row, Timestamp: row.Timestamp}
	}
	slices.SortFunc(rows, func(first, second *pb.NotifiedRow) int { return bytes.Compare(first.Row, second.Row) })
	response.Rows = rows
	d.readCells(c, request, rows)
	dropExcessCells(rows, min(int(request.MaxRowCount)*claimBytesPerRow, maxClaimCellBytes))
	for _, row := range rows {
		patch.EncodeCells(row.Cells)
	}
	return response
}

// readCells adds their cells to rows, which are sorted. It leaves out those that it
// cannot read immediately, since the worker can read them itself.
func (d *Dispatcher) readCells(c leader.Call, request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for len(rows) > 0 {
		count := 1
		if l := d.Leaders.FindLeader(&pb.Request{Start: rows[0].Row}); l != nil {
			count = sort.Search(min(len(rows), rowsPerClaimRead), func(index int) bool { return !l.Shard.ContainsRow(rows[index].Row) })
			shardRows := rows[:count]
			reads.Go(func() { readShardCells(l, c, request, shardRows) })
		}
		rows = rows[count:]
	}
}

func readShardCells(l *leader.Leader, c leader.Call, request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	columnCount := len(request.Columns)
	// With a minimum timestamp, a read that meets a lock returns no cells instead of waiting.
	read := &pb.ReadRequest{Timestamp: request.Timestamp, MinTimestamp: 1, Keys: make([]*pb.Cell, len(rows)*columnCount)}
	keys := make([]pb.Cell, len(read.Keys))
	for index := range keys {
		keys[index].Row, keys[index].Column = rows[index/columnCount].Row, request.Columns[index%columnCount]
		read.Keys[index] = &keys[index]
	}
	c.Request = &pb.Request{Start: rows[0].Row, End: rowcodec.GetSuccessor(rows[len(rows)-1].Row)}
	state := l.Replica.GetState()
	c.Batch, c.IsClaim, c.AdmittedRestore = claimReads{}, true, state.Restore
	if !l.IsReady() || replica.IsRestoring(state) {
		return
	}
	response, err := l.ServeRead(c, read)
	if err != nil {
		return
	}
	for index := range len(response.Cells) / columnCount {
		rows[index].Cells = response.Cells[index*columnCount:][:columnCount]
	}
}

// claimReads is the leader.ReadBatch of a claim. Its reads fail unless the update of the stable
// timestamps has confirmed them.
type claimReads struct{}

func (claimReads) ConfirmLeadership() error { return pb.ErrPending }
func (claimReads) Detach()                  {}

func dropExcessCells(rows []*pb.NotifiedRow, maxBytes int) {
	for _, row := range rows {
		if byteCount := row.SizeVT(); byteCount <= maxBytes {
			maxBytes -= byteCount
		} else {
			row.Cells = nil
		}
	}
}
