package commit

import (
	"cmp"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/proto/pb"
)

// changeSet has the changes that are proposed together. Its zero value is empty.
type changeSet map[*Target][]*Change

func (s *changeSet) addChange(target *Target, change *Change) {
	if *s == nil {
		*s = changeSet{}
	}
	(*s)[target] = append((*s)[target], change)
}

// buildProposals packs the changes into entries. Once an entry is applied or has failed,
// onEntryDone gets the function that calls onDone of its changes.
func (s changeSet) buildProposals(onEntryDone func(report func())) (proposals []multiraft.Proposal) {
	for target, changes := range s {
		for len(changes) > 0 {
			count := queue.CountPrefix(changes[:min(len(changes), MaxChangesPerEntry)], MaxSharedEntryBytes, (*Change).countBytes)
			proposals, changes = append(proposals, target.buildSharedProposal(changes[:count], onEntryDone)), changes[count:]
		}
	}
	return proposals
}

func (t *Target) buildSharedProposal(changes []*Change, onEntryDone func(report func())) multiraft.Proposal {
	command, proposed := &pb.LockCommand{}, Proposed{}
	for _, change := range changes {
		switch {
		case change.Lock != nil:
			proposed.Locks, command.Locks = append(proposed.Locks, change), append(command.Locks, change.Lock.GetRecord())
		case change.Release != nil:
			command.Releases = append(command.Releases, change.Release)
		case change.Write != nil:
			proposed.Writes, command.Writes = append(proposed.Writes, change), append(command.Writes, change.Write.Command)
		case change.Maintenance != nil:
			command.Maintenance = append(command.Maintenance, change.Maintenance)
		}
	}
	finish := func(err error) {
		err = ConvertRaftError(err)
		for _, change := range changes {
			change.Result = cmp.Or(err, change.Result)
		}
		t.OnEntryDone(changes)
		onEntryDone(func() {
			for _, change := range changes {
				change.OnDone(change.Result)
			}
		})
	}
	return multiraft.Proposal{
		Group: t.Group, Term: t.Term, Attachment: proposed.newAttachment(),
		Command: t.encodeCommand(&pb.Command{Effect: &pb.Command_Locking{Locking: command}}),
		Done: func(err error) {
			if err == nil {
				finish(nil)
			} else {
				go finish(err)
			}
		},
	}
}

func (t *Target) buildCommandProposal(change *Change) multiraft.Proposal {
	proposal := multiraft.Proposal{Group: t.Group, Term: t.Term, Command: t.encodeCommand(change.Command), Done: func(err error) { change.OnDone(ConvertRaftError(err)) }}
	switch change.Command.Effect.(type) {
	case *pb.Command_Split, *pb.Command_Merge, *pb.Command_Checksum:
		// What follows these commands waits until the followers have applied them.
		proposal.IsUrgent = true
	}
	return proposal
}

func (t *Target) encodeCommand(command *pb.Command) []byte {
	command.Epoch = t.Epoch
	encoded := multiraft.NewCommandBuffer(command.SizeVT())
	_, _ = command.MarshalToSizedBufferVT(encoded) // Only messages with required fields can fail.
	return encoded
}
