package store

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// claimBytesPerRow bounds the cells of a claim by the rows that its worker asked for.
	claimBytesPerRow = 16 << 10
	// maxClaimCellBytes leaves room in the message for the rows themselves.
	maxClaimCellBytes = rpc.MaxItemBytes / 4
	// rowsPerClaimRead is the unit in which a claim's cells are read in parallel.
	rowsPerClaimRead = maxResponseBytes / claimBytesPerRow
)

// claimRowsWithCells serves a claim that has a timestamp. That timestamp also serves as
// this round's stable round, whose one probe to each peer confirms all the reads.
func (s *store) claimRowsWithCells(c call, request *pb.ClaimRequest) *pb.ClaimResponse {
	confirmed := s.startClaimStableRound(request.Timestamp)
	response := s.takeBatch(request)
	if response == nil || len(request.Columns) == 0 {
		return response
	}
	select {
	case <-confirmed:
	case <-time.After(s.router.GetSchedule().GetPeriod()):
	}
	// The claim table keeps the original rows, and must not keep their cells.
	rows := make([]*pb.NotifiedRow, len(response.Rows))
	for index, row := range response.Rows {
		rows[index] = &pb.NotifiedRow{Row: row.Row, Timestamp: row.Timestamp}
	}
	slices.SortFunc(rows, func(first, second *pb.NotifiedRow) int { return bytes.Compare(first.Row, second.Row) })
	response.Rows = rows
	s.readCells(c, request, rows)
	dropExcessCells(rows, min(int(request.MaxRowCount)*claimBytesPerRow, maxClaimCellBytes))
	return response
}

// readCells adds their cells to rows, which are sorted. It leaves out those that it
// cannot read at once, since the worker can read them itself.
func (s *store) readCells(c call, request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for len(rows) > 0 {
		count := 1
		if l := s.findLeader(&pb.Request{Start: rows[0].Row}); l != nil {
			count = sort.Search(min(len(rows), rowsPerClaimRead), func(index int) bool { return !l.shard.ContainsRow(rows[index].Row) })
			shardRows := rows[:count]
			reads.Go(func() { l.readCells(c, request, shardRows) })
		}
		rows = rows[count:]
	}
}

func (l *leader) readCells(c call, request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	columnCount := len(request.Columns)
	// With a minimum timestamp, a read that meets a lock returns no cells instead of waiting.
	read := &pb.ReadRequest{Timestamp: request.Timestamp, MinTimestamp: 1, Keys: make([]*pb.Cell, len(rows)*columnCount)}
	keys := make([]pb.Cell, len(read.Keys))
	for index := range keys {
		keys[index].Row, keys[index].Column = rows[index/columnCount].Row, request.Columns[index%columnCount]
		read.Keys[index] = &keys[index]
	}
	c.Request = &pb.Request{Start: rows[0].Row, End: mvcc.GetSuccessor(rows[len(rows)-1].Row)}
	c.confirm = func() error { return errPending }
	state := l.replica.state.Load()
	if !l.isReady() || isRestoring(state) {
		return
	}
	response, err := l.read(c, read)
	if err != nil || l.replica.state.Load().Restore != state.Restore {
		return
	}
	for index := range len(response.Cells) / columnCount {
		rows[index].Cells = response.Cells[index*columnCount:][:columnCount]
	}
}

func dropExcessCells(rows []*pb.NotifiedRow, maxBytes int) {
	for _, row := range rows {
		if byteCount := row.SizeVT(); byteCount <= maxBytes {
			maxBytes -= byteCount
		} else {
			row.Cells = nil
		}
	}
}
