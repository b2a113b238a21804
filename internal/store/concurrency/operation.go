package concurrency

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Operation is a request that changes locks. It ends with a step whose action is
// ActionReply, ActionPropose or ActionConfirm, or with Abort.
type Operation interface {
	// Advance returns the next step. The caller must have carried out the last.
	Advance(m *Manager, inputs Inputs) Step
	// Abort ends an operation whose last step could not be carried out. The operation
	// has then had no effect.
	Abort(m *Manager)
}

// Inputs is what the rules need to know of the world. It must be read anew for each step.
type Inputs struct {
	Now time.Time
	// SafePoint is the shard's applied safe point.
	SafePoint uint64
	// LastTimestamp is any timestamp that has been allocated. A recent one keeps a new
	// lock from holding back the stable timestamp.
	LastTimestamp uint64
}

// Action is what a Step asks of the caller.
type Action int

const (
	// ActionReply responds with Err, or else with Outcome.
	ActionReply Action = iota
	// ActionPropose replicates Change, passes the result to Manager.FinishChange, and then
	// responds with that error, or else with Outcome.
	ActionPropose
	// ActionWait waits until Signal is closed.
	ActionWait
	// ActionRead calls Read with the committed versions of the rows [Start, End).
	ActionRead
	// ActionCheckHolder sends Manager.BuildCheck to the primary row of Holder, and applies
	// a final outcome with NewResolve. It may abort at any point.
	ActionCheckHolder
	// ActionReadAndAllocate is ActionRead, and concurrently sets *Timestamp to a timestamp
	// whose allocation begins after this step.
	ActionReadAndAllocate
	// ActionConfirm confirms the leadership, and then responds.
	ActionConfirm
)

// Step is the result of Operation.Advance. Only the fields that Action names are set.
type Step struct {
	Action     Action
	Err        error
	Outcome    *pb.DecideResponse
	Change     Change
	Signal     <-chan struct{}
	Start, End []byte
	// Read may run concurrently with the manager. It may also run on several goroutines, which
	// divide its ItemCount items. FinishRead, unless nil, follows if they all succeed.
	Read       func(Versions, ClaimItem)
	ItemCount  int
	FinishRead func()
	Holder     *Lock
	Timestamp  *uint64
}

// ClaimItem reports whether its caller is to read the item at index. Each caller passes the
// indexes in order from zero, and for each index at most one gets true.
type ClaimItem func(index int) bool

// Versions is a view of the engine. *mvcc.Reader implements it.
type Versions interface {
	GetOutcome(primaryRow []byte, startTimestamp uint64) (commitTimestamp uint64, found bool)
	GetCallTimestamp(primaryRow []byte, commitTimestamp uint64) uint64
	OmitVersionsThrough(timestamp uint64)
	GetLatestCommit(family rowcodec.Family, row, column []byte) uint64
	GetVersion(row, column []byte, maxTimestamp uint64) mvcc.Version
	FindNewestCell(row, column, knownColumn []byte, known mvcc.Version) *pb.Cell
}

// Change is a new lock, a release or a write that is to be replicated. Changes that are in
// flight together may be applied in any order.
type Change struct {
	Lock    *Lock
	Release *pb.ReleaseCommand
	Write   *Write
}

// FinishChange reports that a change has been applied, or has failed with err.
func (m *Manager) FinishChange(change Change, err error) {
	switch lock := change.Lock; {
	case lock != nil:
		if err != nil && !lock.isApplied {
			m.locks.remove(lock)
		}
		if lock.IsPrimary() {
			m.releaseLatch(lock.StartTimestamp)
		}
	case change.Release.GetIsDecision():
		m.releaseLatch(change.Release.StartTimestamp)
	}
}

func newFailureStep(err error) Step           { return Step{Action: ActionReply, Err: err} }
func newWaitStep(signal <-chan struct{}) Step { return Step{Action: ActionWait, Signal: signal} }
