package restart

import (
	"math"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
)

// possibleRollbackID names no replica. Its slot holds the result of HasPossibleRollback.
var possibleRollbackID = raftlog.ID{Group: math.MaxUint64 - 1}

// HasInheritedBounds reports whether an earlier run has left any. It must follow ResolveClaim and
// precede the start of any replica.
func (r *Record) HasInheritedBounds() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.replicas) > 0
}

// MarkPossibleRollback sets the result of HasPossibleRollback.
func (r *Record) MarkPossibleRollback() error {
	return r.PutBounds(possibleRollbackID, recovery.Bounds{})
}

// HasPossibleRollback reports whether this run or an earlier one has started on a directory that may
// be an old copy, and none has called ClearPossibleRollback since.
func (r *Record) HasPossibleRollback() bool { return r.GetBounds(possibleRollbackID) != nil }

// ClearPossibleRollback resets the result of HasPossibleRollback.
func (r *Record) ClearPossibleRollback() error { return r.DeleteBounds(possibleRollbackID) }
