package concurrency

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A conditional write reads the version that it replaces, and moments later a claim needs both
// versions. So the write prefetches the claim's cells, while their blocks are decoded. The commit
// cache tells whether they are still current.
const (
	// prefetchTTL is how long after its last claim the cells of an observer are prefetched.
	prefetchTTL = cacheGenerationDuration
	// maxWritePrefetchBytes bounds the cells of one write, which the manager counts only once it is applied.
	maxWritePrefetchBytes = 2 << 20
	// prefetchedCellOverheadBytes is about the memory of a cell apart from its value.
	prefetchedCellOverheadBytes = 192
)

// prefetchPlan says which cells the claims of one observer read. Only expiry changes.
type prefetchPlan struct {
	observed *pb.ObservedColumn
	// columns has observed.Column at observedIndex.
	columns       [][]byte
	observedIndex int
	expiry        time.Time
}

// prefetchedRow has a cell for each column of plan, or is the zero value.
type prefetchedRow struct {
	plan  *prefetchPlan
	key   string
	cells []*pb.Cell
	// The cells reflect every commit at or below stableTimestamp.
	stableTimestamp uint64
	byteCount       int64
}

// prefetchCache has the prefetched rows of applied writes, until they are claimed.
type prefetchCache struct {
	// plans is by observer.
	plans               map[string]*prefetchPlan
	rows                map[string]prefetchedRow
	byteCount, maxBytes int64
	// lowWaterMark is that of the commit cache at the last removal of old rows.
	lowWaterMark uint64
}

// ExpectClaims makes conditional writes to observed prefetch columns for the next prefetchTTL. They
// stop while the unclaimed cells of all observers exceed maxBytes.
func (m *Manager) ExpectClaims(observed *pb.ObservedColumn, columns [][]byte, maxBytes int64, now time.Time) {
	plan := m.prefetched.findPlan(observed.Observer, columns)
	if plan == nil || plan.observed != observed {
		plan = &prefetchPlan{observed: observed, observedIndex: -1}
		for index, column := range columns {
			if plan.columns = append(plan.columns, bytes.Clone(column)); bytes.Equal(column, observed.Column) {
				plan.observedIndex = index
			}
		}
		if plan.observedIndex < 0 {
			return
		}
		m.prefetched.plans[strings.Clone(observed.Observer)] = plan
	}
	plan.expiry, m.prefetched.maxBytes = now.Add(prefetchTTL), maxBytes
}

func (c *prefetchCache) findPlan(observer string, columns [][]byte) *prefetchPlan {
	if plan := c.plans[observer]; plan != nil && slices.EqualFunc(plan.columns, columns, bytes.Equal) {
		return plan
	}
	return nil
}

// TakePrefetchedCells sets the cells of those rows for which it knows what a read of request.Columns at
// request.Timestamp returns. Some may be patches already, as after patch.EncodeCells.
func (m *Manager) TakePrefetchedCells(request *pb.ClaimRequest, rows []*pb.NotifiedRow) {
	plan := m.prefetched.findPlan(request.Observer, request.Columns)
	if plan == nil {
		return
	}
	for _, row := range rows {
		if prefetched := m.prefetched.rows[string(row.Row)]; prefetched.plan == plan {
			if m.prefetched.removeRow(prefetched); m.isCurrentAt(row.Row, prefetched, request.Timestamp) {
				row.Cells = prefetched.cells
			}
		}
	}
}

// isCurrentAt reports whether the cells are the newest versions, and no other can commit at or below timestamp.
func (m *Manager) isCurrentAt(row []byte, prefetched prefetchedRow, timestamp uint64) bool {
	commitTimestamp := prefetched.cells[prefetched.plan.observedIndex].Timestamp
	if timestamp < commitTimestamp || timestamp > m.timestamps.Confirmed || !m.recentCommits.isComplete(prefetched.stableTimestamp) {
		return false
	}
	for index, column := range prefetched.plan.columns {
		cell, knownTimestamp := hashCell(row, column), prefetched.stableTimestamp
		if index == prefetched.plan.observedIndex {
			knownTimestamp = commitTimestamp
		}
		if m.locks.findWriter(row, row, cell) != nil || m.recentCommits.findSince(cell, knownTimestamp+1) != 0 {
			return false
		}
	}
	return true
}

func (c *prefetchCache) removeRow(row prefetchedRow) {
	delete(c.rows, row.key)
	c.byteCount -= row.byteCount
}

func (c *prefetchCache) addRows(rows []prefetchedRow, commitTimestamp uint64) {
	for _, row := range rows {
		if row.plan != nil && c.byteCount < c.maxBytes {
			row.cells[row.plan.observedIndex].Timestamp = commitTimestamp
			c.byteCount += row.byteCount - c.rows[row.key].byteCount
			c.rows[row.key] = row
		}
	}
}

// removeExpired drops the plans without recent claims, and the rows that the commit cache no longer covers.
func (c *prefetchCache) removeExpired(now time.Time, lowWaterMark uint64) {
	maps.DeleteFunc(c.plans, func(_ string, plan *prefetchPlan) bool { return now.After(plan.expiry) })
	if c.lowWaterMark == lowWaterMark {
		return
	}
	c.lowWaterMark = lowWaterMark
	for _, row := range c.rows {
		if row.stableTimestamp <= lowWaterMark {
			c.removeRow(row)
		}
	}
}

// writePrefetch collects the prefetched rows of one conditional write. Its zero value prefetches nothing.
type writePrefetch struct {
	plans           []*prefetchPlan
	stableTimestamp uint64
	remainingBytes  atomic.Int64
	// rows has an element for each locked row.
	rows []prefetchedRow
}

// startPrefetch must precede the opening of the write's view.
func (p *writePrefetch) startPrefetch(m *Manager, rowCount int) {
	if freeBytes := m.prefetched.maxBytes - m.prefetched.byteCount; freeBytes > 0 && len(m.prefetched.plans) > 0 {
		p.plans, p.stableTimestamp, p.rows = slices.Collect(maps.Values(m.prefetched.plans)), m.timestamps.Stable, make([]prefetchedRow, rowCount)
		p.remainingBytes.Store(min(freeBytes, maxWritePrefetchBytes))
	}
}

// prefetchRow may set p.rows[index] for a mutation that replaces stored, whose patch is storedPatch
// or nil. It ends the validity of stored.Value. Different rows may be prefetched concurrently.
func (p *writePrefetch) prefetchRow(versions Versions, index int, row []byte, mutation rowcodec.Mutation, stored mvcc.Version, storedPatch []byte) {
	planIndex := slices.IndexFunc(p.plans, func(plan *prefetchPlan) bool { return mvcc.IsObserved(plan.observed, row, mutation) })
	if planIndex < 0 || p.remainingBytes.Load() < int64(len(stored.Value)+len(mutation.Value)) {
		return
	}
	plan := p.plans[planIndex]
	prefetched := prefetchedRow{plan: plan, key: string(row), cells: make([]*pb.Cell, len(plan.columns)), stableTimestamp: p.stableTimestamp, byteCount: int64(len(row))}
	stored.Value = bytes.Clone(stored.Value)
	for columnIndex, column := range plan.columns {
		var cell *pb.Cell
		switch {
		case columnIndex != plan.observedIndex:
			if cell = versions.FindNewestCell(row, column, mutation.Column, stored); cell == nil {
				return
			}
		case columnIndex > 0 && storedPatch != nil && bytes.Equal(prefetched.cells[0].Value, stored.Value):
			cell = mvcc.NewPatchCell(storedPatch)
		default:
			// The value aliases a message with other requests.
			cell = &pb.Cell{Value: bytes.Clone(mutation.Value)}
		}
		prefetched.cells[columnIndex] = cell
		prefetched.byteCount += int64(cap(cell.Value)) + prefetchedCellOverheadBytes
	}
	p.remainingBytes.Add(-prefetched.byteCount)
	p.rows[index] = prefetched
}
