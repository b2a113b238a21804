package pb

import "cmp"

// Admits reports whether request may replace the record, which is nil for a shard without one.
func (c *ShardCommit) Admits(request *CommitRegistration) bool {
	if cmp.Or(cmp.Compare(request.PreviousTerm, c.GetTerm()), cmp.Compare(request.PreviousIndex, c.GetIndex())) < 0 {
		return false
	}
	return request.Term > c.GetGrantedTerm() || (request.Term == c.GetGrantedTerm() && request.Index != 0)
}

// NewSuccessor returns the record that results from request, which the record admits.
func (c *ShardCommit) NewSuccessor(request *CommitRegistration) *ShardCommit {
	next := &ShardCommit{ShardId: request.ShardId, GrantedTerm: request.Term, Nonce: request.Nonce, Term: c.GetTerm(), Index: c.GetIndex(), Holders: c.GetHolders(), Checksum: c.GetChecksum()}
	if request.Index != 0 {
		next.Term, next.Index, next.Holders, next.Checksum = request.Term, request.Index, request.Holders, request.Checksum
	}
	return next
}

// IsResultOf reports whether request was the last that the record has admitted. The nonce alone
// does not show that: a process that resumes from a snapshot may repeat it for another entry.
func (c *ShardCommit) IsResultOf(request *CommitRegistration) bool {
	return c.Nonce == request.Nonce && c.GrantedTerm == request.Term && (request.Index == 0 || (c.Index == request.Index && c.Checksum == request.Checksum))
}

// FindHolder returns the holder on a node, or nil.
func (c *ShardCommit) FindHolder(nodeID uint64) *Member {
	return (&Membership{Members: c.Holders}).FindNode(nodeID)
}

// IsWrite reports whether the registration can change its shard's record.
func (r *CommitRegistration) IsWrite() bool { return r.Term != 0 }
