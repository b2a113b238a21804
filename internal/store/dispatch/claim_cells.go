package dispatch

import (
	"bytes"
	"iter"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/patch"
	"github.com/cutwater/cutwater/internal/store/events"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// claimBytesPerRow bounds the cells of a claim by the rows that its worker asked for.
	claimBytesPerRow = 16 << 10
	// maxClaimCellBytes leaves space in the message for the rows themselves.
	maxClaimCellBytes = rpc.MaxItemBytes / 4
	// maxClaimReadDuration is how long the reads of its cells may extend a claim.
	maxClaimReadDuration = time.Minute
	// rowsPerClaimRead is the unit in which a claim's cells are read in parallel.
	rowsPerClaimRead = leader.MaxResponseBytes / claimBytesPerRow
)

// claimRowsWithCells serves a claim that has a timestamp. That timestamp also starts an
// update of the stable timestamps, whose one probe to each peer confirms all the reads.
func (d *Dispatcher) claimRowsWithCells(c leader.Call, request *pb.ClaimRequest) *pb.ClaimResponse {
	confirmed := d.Leaders.AdvanceStableTimestampsTo(request.Timestamp)
	d.waitForConditionalWrites(request)
	leaders := d.Leaders.ListLeaders()
	claim := d.takeBatch(c, request, leaders)
	response := claim.GetResponse()
	if response == nil || len(request.Columns) == 0 {
		return response
	}
	// The worker cannot renew a claim that it has not received. If it expired during slow reads, the next
	// claim would read the same rows again, and an overloaded store would finish none.
	claim.SetExpiry(time.Now().Add(maxClaimReadDuration))
	defer func() { claim.SetExpiry(time.Now().Add(timing.ClaimTTL)) }()
	d.expectClaims(request)
	select {
	case <-confirmed:
	case <-time.After(d.Router.GetSchedule().GetPeriod()):
	}
	// The queues keep the claim with its original rows, and must not keep their cells.
	rows := make([]*pb.NotifiedRow, len(response.Rows))
	for index, row := range response.Rows {
		rows[index] = &pb.NotifiedRow{Row: row.Row, Timestamp: row.Timestamp}
	}
	slices.SortFunc(rows, func(first, second *pb.NotifiedRow) int { return bytes.Compare(first.Row, second.Row) })
	d.readCells(c, request, d.takePrefetchedCells(request, rows))
	// A shard may have another leader by now, which no renewal has told of this claim, and which offers its rows.
	response.Rows = make([]*pb.NotifiedRow, 0, len(rows))
	for l, shardRows := range d.groupByLeader(rows) {
		if slices.Contains(leaders, l) {
			response.Rows = append(response.Rows, shardRows...)
		}
	}
	rows = response.Rows
	dropExcessCells(rows, min(int(request.MaxRowCount)*claimBytesPerRow, maxClaimCellBytes))
	for _, row := range rows {
		patch.EncodeCells(row.Cells)
	}
	return response
}

// expectClaims has the leaders of the observed table prefetch the cells of later claims like request.
func (d *Dispatcher) expectClaims(request *pb.ClaimRequest) {
	observed := map[*leader.Leader]*pb.ObservedColumn{}
	leaders := d.Leaders.ListLeaders()
	for _, l := range leaders {
		if column := registration.FindColumn(l.Replica.GetState().ObservedColumns, request.Observer); column != nil && registration.HasTableRows(l.Shard, column) {
			observed[l] = column
		}
	}
	for l, column := range observed {
		l.LockIndexes().Locks.ExpectClaims(column, request.Columns, d.Admission.GetPrefetchMemoryBytes()/int64(len(observed)), time.Now())
		l.UnlockIndexes()
	}
}

// groupByLeader yields the sorted rows of each shard that the store leads.
func (d *Dispatcher) groupByLeader(rows []*pb.NotifiedRow) iter.Seq2[*leader.Leader, []*pb.NotifiedRow] {
	return func(yield func(*leader.Leader, []*pb.NotifiedRow) bool) {
		for rest := rows; len(rest) > 0; {
			count := 1
			if l := d.Leaders.FindLeader(&pb.Request{Start: rest[0].Row}); l != nil {
				if count = sort.Search(len(rest), func(index int) bool { return !l.Shard.ContainsRow(rest[index].Row) }); !yield(l, rest[:count]) {
					return
				}
			}
			rest = rest[count:]
		}
	}
}

// takePrefetchedCells adds the cells that need no read to rows, which are sorted. It returns the other rows.
func (d *Dispatcher) takePrefetchedCells(request *pb.ClaimRequest, rows []*pb.NotifiedRow) []*pb.NotifiedRow {
	for l, shardRows := range d.groupByLeader(rows) {
		if l.IsReady() && !replica.IsRestoring(l.Replica.GetState()) && request.Timestamp >= d.Router.GetHistoryStart() {
			l.LockIndexes().Locks.TakePrefetchedCells(request, shardRows)
			l.UnlockIndexes()
		}
	}
	remaining := slices.DeleteFunc(slices.Clone(rows), func(row *pb.NotifiedRow) bool { return row.Cells != nil })
	d.Events.Record(events.PrefetchedRow, len(rows)-len(remaining))
	return remaining
}

// readCells adds their cells to rows, which are sorted. It leaves out those that it
// cannot read immediately, since the worker can read them itself.
func (d *Dispatcher) readCells(c leader.Call, request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for l, shardRows := range d.groupByLeader(rows) {
		for chunk := range slices.Chunk(shardRows, rowsPerClaimRead) {
			reads.Go(func() { readShardCells(l, c, request, chunk) })
		}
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
