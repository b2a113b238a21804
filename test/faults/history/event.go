// Package history records what the clients of a cluster send and receive, and
// checks that record against the cluster's promises. It imports nothing from the
// system that it checks.
//
// Timestamps make a search for a serial order unnecessary: the committed writes
// define the only correct result of every read.
package history

import (
	"cmp"
	"fmt"
)

// Event is one line of a history file. Exactly one pointer field is set.
type Event struct {
	Allocation *Allocation `json:"allocation,omitempty"`
	Read       *Read       `json:"read,omitempty"`
	Intent     *Intent     `json:"intent,omitempty"`
	Outcome    *Outcome    `json:"outcome,omitempty"`
	Watermark  *Watermark  `json:"watermark,omitempty"`
	Comparison *Comparison `json:"comparison,omitempty"`
	Failure    *Failure    `json:"failure,omitempty"`
	// Time is the value of GetTime when the event was recorded.
	Time int64 `json:"time"`
	// Location is the file name and line number. Load sets it.
	Location string `json:"-"`
}

// Key addresses a cell or a counter.
type Key struct {
	Table  string `json:"table"`
	Row    string `json:"row"`
	Column string `json:"column"`
}

// String returns the key in a form for messages.
func (k Key) String() string { return fmt.Sprintf("%s/%s/%s", k.Table, k.Row, k.Column) }

func compareKeys(first, second Key) int {
	return cmp.Or(cmp.Compare(first.Table, second.Table), cmp.Compare(first.Row, second.Row), cmp.Compare(first.Column, second.Column))
}

// Allocation is a timestamp that was requested at RequestTime and had been
// received at Event.Time.
type Allocation struct {
	Timestamp   uint64 `json:"timestamp"`
	RequestTime int64  `json:"request_time"`
}

// Range selects the rows [Start, End) of a table. An empty End is the end of the
// table, an empty Column is every column, and a zero Limit is no limit.
type Range struct {
	Table            string `json:"table"`
	Start            string `json:"start,omitempty"`
	End              string `json:"end,omitempty"`
	Column           string `json:"column,omitempty"`
	IncludesReserved bool   `json:"includes_reserved,omitempty"`
	Limit            int    `json:"limit,omitempty"`
}

func (r *Range) isWholeTable() bool { return r != nil && r.Start == "" && r.End == "" && r.Limit == 0 }

// Read is a get of Keys, or a scan of Range, that succeeded.
type Read struct {
	Snapshot uint64 `json:"snapshot"`
	// Minimum is the least snapshot that the caller accepted.
	Minimum   uint64 `json:"minimum,omitempty"`
	IsCounter bool   `json:"is_counter,omitempty"`
	// IsFinal marks a read whose snapshot follows the end of every writer.
	IsFinal bool `json:"is_final,omitempty"`
	// IsRestored marks a read of another cluster, into which the backup at Snapshot was
	// restored. Its cells have other commit timestamps.
	IsRestored bool   `json:"is_restored,omitempty"`
	Keys       []Key  `json:"keys,omitempty"`
	Range      *Range `json:"range,omitempty"`
	// Results omits absent cells and zero counters.
	Results []Result `json:"results"`
}

// Result is a cell with its Value and commit Timestamp, or a counter with its
// Sum, which has no trailing zeros.
type Result struct {
	Key
	Value     string  `json:"value,omitempty"`
	Timestamp uint64  `json:"timestamp,omitempty"`
	Sum       []int64 `json:"sum,omitempty"`
}

// Operation is the type of a Write.
type Operation string

// The operations of a transaction.
const (
	OperationSet    Operation = "set"
	OperationDelete Operation = "delete"
	OperationAdd    Operation = "add"
	OperationNotify Operation = "notify"
)

// Write is one buffered write.
type Write struct {
	Operation Operation `json:"operation"`
	Key
	Value  string  `json:"value,omitempty"`
	Deltas []int64 `json:"deltas,omitempty"`
}

// Intent is a transaction that is about to commit. It is recorded first, so the
// history has every write that can have reached the cluster.
type Intent struct {
	StartTimestamp uint64 `json:"start_timestamp"`
	// Writes sets or deletes a cell at most once.
	Writes []Write `json:"writes"`
	// ReadLocks has the arguments of LockForRead.
	ReadLocks []Key `json:"read_locks,omitempty"`
	// Receipt is a cell in Writes that no other transaction writes. Reading it
	// settles a transaction whose client never learned the outcome.
	Receipt Key `json:"receipt"`
	// Observer and ObservedRows are set for the run of an observer.
	Observer     string   `json:"observer,omitempty"`
	ObservedRows []string `json:"observed_rows,omitempty"`
}

// Outcome is the answer to a commit. An undetermined one may be followed by others.
type Outcome struct {
	StartTimestamp uint64 `json:"start_timestamp"`
	// CommitTimestamp is zero unless the transaction committed.
	CommitTimestamp uint64 `json:"commit_timestamp,omitempty"`
	IsUndetermined  bool   `json:"is_undetermined,omitempty"`
	Error           string `json:"error,omitempty"`
}

// Watermark is the cluster's claim that the snapshot at Visible reflects every
// change up to Processed.
type Watermark struct {
	Observer  string `json:"observer"`
	Processed uint64 `json:"processed"`
	Visible   uint64 `json:"visible"`
	// Origin names the calls that made the claim.
	Origin string `json:"origin"`
}

// Comparison is an answer whose expected value the client knew, such as the
// count of a link target that only it writes to.
type Comparison struct {
	// Check is the name under which the comparison is counted and reported.
	Check    string `json:"check"`
	Subject  string `json:"subject"`
	Expected string `json:"expected"`
	Actual   string `json:"actual"`
}

// Failure is a call, other than a commit, that returned an error, or a commit
// whose error no fault explains.
type Failure struct {
	Call  string `json:"call"`
	Error string `json:"error"`
	// IsExpected is true for a timeout or a documented refusal.
	IsExpected bool `json:"is_expected,omitempty"`
}
