package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// Any number of replicas can be rolled back without a sign of it on their nodes. So an entry commits
// only once a quorum has it, and a registry outside the group has its position. The registry gives
// each term to one candidate, whose log must reach that position, and then rejects the positions of
// earlier terms. test/model/model_registry.pml checks the rules.

// RegistryRequest is a write or, without a term, a read of the group's record in the commit registry.
type RegistryRequest struct {
	Registration *pb.CommitRegistration
	// OnDone takes the record after the request.
	OnDone func(record *pb.ShardCommit)
}

// registryGate keeps acknowledgements from a leader's Raft until their position is registered, and
// confirmations from their callers until the registry has been read.
type registryGate struct {
	// acknowledged has the greatest index of each replica in this term.
	acknowledged  map[uint64]uint64
	releasedIndex uint64
	// registered is the last position that the leader has registered, or else that before its term.
	registered raftlog.Position
	// At most one write and one read are in flight.
	isRegistering, isReading bool
}

func (s *raftState) readRegistry(onDone func(record *pb.ShardCommit)) {
	output := s.getOutput()
	output.RegistryRequests = append(output.RegistryRequests, RegistryRequest{&pb.CommitRegistration{ShardId: s.id.Group}, onDone})
}

// writeRegistry registers a commit of index by holders or, if index is zero, a candidacy.
func (s *raftState) writeRegistry(term, index uint64, previous raftlog.Position, holders []*pb.Member, onDone func(record *pb.ShardCommit, isAdmitted bool)) {
	s.submitRegistration(&pb.CommitRegistration{
		Term: term, Index: index, PreviousTerm: previous.Term, PreviousIndex: previous.Index, Holders: holders, Checksum: s.log.findChecksum(term, index),
	}, onDone)
}

// submitRegistration adds the shard and a nonce to registration.
func (s *raftState) submitRegistration(registration *pb.CommitRegistration, onDone func(record *pb.ShardCommit, isAdmitted bool)) {
	registration.ShardId, registration.Nonce = s.id.Group, s.config.NewNonce()
	output := s.getOutput()
	output.RegistryRequests = append(output.RegistryRequests, RegistryRequest{registration, func(record *pb.ShardCommit) {
		s.markChanged()
		onDone(record, record.IsResultOf(registration))
	}})
}

// holdAcknowledgement reports whether message, which is of the leader's term, waits in the gate.
func (l *leader) holdAcknowledgement(message *raftpb.Message) (isHeld bool) {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	from := message.GetFrom()
	l.gate.acknowledged[from] = max(l.gate.acknowledged[from], message.GetIndex())
	return message.GetIndex() > l.gate.releasedIndex && isVoter(l.membership.FindReplica(from))
}

// advanceGate registers what a quorum has acknowledged.
func (l *leader) advanceGate() {
	if l.gate.isRegistering {
		return
	}
	if index := l.membership.GetQuorumValue(func(member *pb.Member) uint64 { return l.gate.acknowledged[member.ReplicaId] }); index > l.gate.releasedIndex {
		l.registerCommit(index)
	}
}

func (l *leader) registerCommit(index uint64) {
	holders := slices.DeleteFunc(slices.Clone(l.membership.Members), func(member *pb.Member) bool { return l.gate.acknowledged[member.ReplicaId] < index })
	l.gate.isRegistering = true
	l.writeRegistry(l.term, index, l.gate.registered, holders, func(record *pb.ShardCommit, isAdmitted bool) {
		switch {
		case l.hasEnded:
		case isAdmitted:
			l.gate.isRegistering, l.gate.registered = false, raftlog.Position{Term: l.term, Index: index}
			l.releaseAcknowledgements(index)
		default:
			l.handleRejection(record)
		}
	})
}

// releaseAcknowledgements lets Raft commit the entries up to index.
func (l *leader) releaseAcknowledgements(index uint64) {
	previousIndex := l.gate.releasedIndex
	if index <= previousIndex {
		return
	}
	l.gate.releasedIndex = index
	for _, member := range l.membership.Members {
		if acknowledged := l.gate.acknowledged[member.ReplicaId]; acknowledged > previousIndex {
			_ = l.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &member.ReplicaId, Term: &l.term, Index: new(min(acknowledged, index))})
		}
	}
}

// releaseMinorityAcknowledgement gives Raft the last acknowledgement of replicaID, unless a quorum would
// then be beyond the registered position. Raft sends a transfer's target the rest of the log only after that.
func (l *leader) releaseMinorityAcknowledgement(replicaID uint64) {
	acknowledged := l.gate.acknowledged[replicaID]
	if acknowledged > l.gate.releasedIndex && !l.membership.HasMemberQuorum(func(member *pb.Member) bool {
		return member.ReplicaId == replicaID || l.getFollowerProgress(member.ReplicaId).Match > l.gate.releasedIndex
	}) {
		_ = l.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &replicaID, Term: &l.term, Index: &acknowledged})
	}
}

func (l *leader) renewRegistration() {
	if l.hasCommittedInTerm && !l.gate.isRegistering {
		l.registerCommit(l.gate.releasedIndex)
	}
}

// handleRejection ends a leadership that record contradicts.
func (l *leader) handleRejection(record *pb.ShardCommit) {
	if (record.GrantedTerm <= l.term || l.membership.CountVoters() == 1) && !l.gate.registered.IsAtLeast(recovery.GetRegisteredPosition(record)) {
		// No other replica can have led since, so this process has been resumed from a snapshot.
		l.reportRollback(record)
		return
	}
	l.restartElection(max(record.GrantedTerm, l.term+1))
}

// reportMissingCommit is for a replica that needs the entry of record, and finds no leader that has it.
func (s *raftState) reportMissingCommit(record *pb.ShardCommit) {
	if IsCommittedEntryMissing(s.config.Log, s.config.NodeID, record) || (s.membership.CountVoters() == 1 && isVoter(s.membership.FindReplica(s.id.Replica))) {
		s.reportRollback(record)
		return
	}
	var holders []string
	for _, holder := range record.Holders {
		holders = append(holders, fmt.Sprintf("%016x at %s", holder.NodeId, s.config.ResolveAddress(holder.NodeId)))
	}
	s.config.Logger.Warn("replica lacks a committed entry, and so may not lead; if this repeats, start or restart the nodes that acknowledged it; "+
		"if they have a file LOST_WRITES, put their current directories back or accept the loss", "index", record.Index, "nodes", holders)
}

func (s *raftState) reportRollback(record *pb.ShardCommit) {
	s.getOutput().LostWrites = fmt.Errorf("log rollback detected: group=%d last_index=%d committed_index=%d committed_term=%d; restart the node",
		s.id.Group, s.log.GetLastPosition().Index, record.Index, record.Term)
}

// IsCommittedEntryMissing reports whether log has a replica of nodeID that acknowledged the entry of
// record, and now ends before it.
func IsCommittedEntryMissing(log Log, nodeID uint64, record *pb.ShardCommit) bool {
	holder := record.FindHolder(nodeID)
	state, exists := log.GetState(raftlog.ID{Group: record.ShardId, Replica: holder.GetReplicaId()})
	return holder != nil && exists && !state.Last.IsAtLeast(recovery.GetRegisteredPosition(record))
}
