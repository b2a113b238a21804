package recovery

import (
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// appliedEntries describes what one run has applied, for the recovery of its peers.
type appliedEntries struct {
	hasCommand bool
	// replaced has the memberships that have ended since the last command.
	replaced []*pb.Membership
}

// RecordCommand notes an applied command.
func (t *Tracker) RecordCommand() { t.applied = appliedEntries{hasCommand: true} }

// RecordMembershipChange notes an applied entry that has ended the membership replaced.
func (t *Tracker) RecordMembershipChange(replaced *pb.Membership) {
	t.applied.replaced = append(t.applied.replaced, replaced)
}

// HasCommandAfterMembership returns the value for that field of a pb.RecoveryReply.
func (t *Tracker) HasCommandAfterMembership() bool {
	return t.applied.hasCommand && len(t.applied.replaced) == 0
}

// AddRecentMemberships completes reply. logged has the applied membership, and those that the log proposes.
func (t *Tracker) AddRecentMemberships(reply *pb.RecoveryReply, logged []*pb.Membership) {
	reply.RecentMemberships, reply.HasAppliedCommand = slices.Concat(t.applied.replaced, logged), t.applied.hasCommand
}
