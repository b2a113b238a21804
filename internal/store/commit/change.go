package commit

import (
	"errors"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// Target is the log of one shard, for one leadership term and one shard epoch.
type Target struct {
	Group       *multiraft.Group
	Term, Epoch uint64
	// OnEntryDone gets the changes of a shared entry with their results, before their OnDone.
	// After a successful apply it runs on the group's apply goroutine.
	OnEntryDone func([]*Change)
}

// Change is a write on its way into the log. It has at most one effect, and without
// any it only waits for its entry.
type Change struct {
	// These effects share an entry with those of other changes.
	concurrency.Change
	Maintenance *pb.MaintenanceCommand
	// Command is an effect with an entry of its own.
	Command *pb.Command

	// Result is nil unless the change was rejected when its shared entry was applied, or that
	// entry has failed.
	Result error
	// OnDone is called once the change is applied or has failed, and must not block.
	OnDone func(error)
}

func (c *Change) countBytes() int {
	switch {
	case c.Lock != nil:
		return len(c.Lock.Rows)
	case c.Write != nil:
		return len(c.Write.Command.Rows)
	default:
		return c.Maintenance.SizeVT()
	}
}

// Proposed has the changes of a shared entry that can be rejected. The proposing replica applies
// them in place of the entry's locks and writes, which are their encoding, and sets each Result.
type Proposed struct {
	Locks, Writes []*Change
}

// newAttachment allocates nothing for an entry that only releases locks.
func (p Proposed) newAttachment() *Proposed {
	if len(p.Locks)+len(p.Writes) == 0 {
		return nil
	}
	return &Proposed{p.Locks, p.Writes}
}

// FindProposed returns nil unless entry has such changes, and this replica has proposed it.
func FindProposed(entry *multiraft.Entry) *Proposed {
	proposed, _ := entry.Attachment.(*Proposed)
	return proposed
}

// ConvertRaftError returns the failure that a client gets for an error of a proposal.
func ConvertRaftError(err error) error {
	if errors.Is(err, multiraft.ErrNotLeader) {
		return pb.ErrWrongStore
	}
	return err
}
