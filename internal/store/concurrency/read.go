package concurrency

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Read is a get or a scan of the rows [Start, End) above the stable timestamp. It must
// wait for the locks that block it before it opens the engine. In the reverse order, a
// commit could apply and unlock between the two.
type Read struct {
	Request    *pb.ReadRequest
	Start, End []byte
	Timestamp  uint64
}

// ListCandidateLocks returns the locks that may block read. A lock that is applied later
// commits above the read's timestamp, so a reader waits for these alone, and a hot row
// cannot starve it. A conditional write takes its timestamp without an applied lock.
func (m *Manager) ListCandidateLocks(read Read) (candidates []*Lock) {
	consider := func(lock *Lock) {
		if lock != nil && (lock.isApplied || lock.IsConditionalWrite()) && lock.Bound < read.Timestamp {
			candidates = append(candidates, lock)
		}
	}
	if len(read.Request.Keys) == 0 || read.Request.IsCounter {
		for lock := range m.locks.listAll() {
			consider(lock)
		}
		return candidates
	}
	for _, key := range read.Request.Keys {
		if lock := m.locks.findWriter(key.Row, key.Row, hashCell(key.Row, key.Column)); !slices.Contains(candidates, lock) {
			consider(lock)
		}
	}
	return candidates
}

// FindBlocker returns what is left of candidate if that holds a write that the read would
// see, and otherwise nil. It needs no manager.
func (r Read) FindBlocker(candidate *Lock) *Lock {
	lock := candidate.FindUnreleased()
	if lock == nil || !lock.Overlaps(r.Start, r.End) {
		return nil
	}
	for row, mutations := range lock.Rows.AllFrom(r.Start) {
		if bytes.Compare(row, r.End) >= 0 {
			break
		}
		for mutation := range mutations.All() {
			if r.includesFamilyOf(mutation) && r.includesColumn(row, mutation.Column) {
				return lock
			}
		}
	}
	return nil
}

// FindAdjacentLockedRows returns the last row of candidates below r.Start, and their first one from r.End on.
// Each is nil if there is none. It needs no manager.
func (r Read) FindAdjacentLockedRows(candidates []*Lock) (previousRow, nextRow []byte) {
	for _, candidate := range candidates {
		lock := candidate.FindUnreleased()
		if lock == nil {
			continue
		}
		for row := range lock.Rows.All() {
			if bytes.Compare(row, r.End) >= 0 {
				if nextRow == nil || bytes.Compare(row, nextRow) < 0 {
					nextRow = bytes.Clone(row)
				}
				break
			}
			if bytes.Compare(row, r.Start) < 0 && bytes.Compare(row, previousRow) > 0 {
				previousRow = append(previousRow[:0], row...)
			}
		}
	}
	return previousRow, nextRow
}

func (r Read) includesFamilyOf(mutation rowcodec.Mutation) bool {
	isCell, isCounter := mutation.ChangesFamily(rowcodec.FamilyCell), mutation.ChangesFamily(rowcodec.FamilyCounter)
	switch {
	case r.Request.SinceTimestamp != 0:
		return isCell || isCounter
	case r.Request.IsCounter:
		return isCounter
	default:
		return isCell
	}
}

func (r Read) includesColumn(row, column []byte) bool {
	if len(r.Request.Keys) == 0 {
		return len(r.Request.Column) == 0 || bytes.Equal(column, r.Request.Column)
	}
	_, isRead := slices.BinarySearchFunc(r.Request.Keys, row, func(key *pb.Cell, row []byte) int {
		return cmp.Or(bytes.Compare(key.Row, row), bytes.Compare(key.Column, column))
	})
	return isRead
}
