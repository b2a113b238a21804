package restart

import (
	"math"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
)

// storeListID names no replica. Its slot holds the argument of PutStoreListHash.
var storeListID = raftlog.ID{Group: math.MaxUint64, Replica: 1}

// HasStoreListHash reports whether hash is the last argument of PutStoreListHash. It needs no
// witness, because rebuilt coordinators are none. A rejected claim discards the hash, so call
// it before a log is opened.
func (r *Record) HasStoreListHash(hash uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stored, exists := r.replicas[storeListID]
	return exists && stored.bounds.LastIndex == hash
}

// PutStoreListHash stores the hash of a list of stores that is known to be no old copy.
func (r *Record) PutStoreListHash(hash uint64) error {
	return r.PutBounds(storeListID, recovery.Bounds{LastIndex: hash})
}
