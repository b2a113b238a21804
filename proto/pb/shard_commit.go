package pb

import "cmp"

// Admits reports whether request may replace the record, which is nil for a shard without one.
func (c *ShardCommit) Admits(request *CommitRegistration) bool {
	if cmp.Or(cmp.Compare(request.PreviousTerm, c.GetTerm()), cmp.Compare(request.PreviousIndex, c.GetIndex())) < 0 {
		return false
	}
	if request.Index == 0 && !request.SealsLog && c.ExcludesLastEntry(request.PreviousTerm, request.PreviousIndex) {
		return false
	}
	return request.Term > c.GetGrantedTerm() || (request.Term == c.GetGrantedTerm() && request.Index != 0)
}

// NewSuccessor returns the record that results from request, which the record admits.
func (c *ShardCommit) NewSuccessor(request *CommitRegistration) *ShardCommit {
	next := &ShardCommit{ShardId: request.ShardId, GrantedTerm: request.Term, Nonce: request.Nonce, Term: c.GetTerm(), Index: c.GetIndex(), Holders: c.GetHolders(), Checksum: c.GetChecksum()}
	if request.Index != 0 {
		next.Term, next.Index, next.Holders, next.Checksum = request.Term, request.Index, request.Holders, request.Checksum
	} else if next.SealedTerm = c.GetSealedTerm(); request.SealsLog && c.CanSeal() {
		next.SealedTerm = request.Term
	}
	return next
}

// CanSeal reports whether the record's position is known to be that of the last commit.
func (c *ShardCommit) CanSeal() bool { return c.GetIsComplete() && c.Index != 0 }

// ExcludesLastEntry reports whether a log that ends at term and index has entries that the seal keeps from committing.
func (c *ShardCommit) ExcludesLastEntry(term, index uint64) bool {
	return term < c.GetSealedTerm() && term >= c.Term && index > c.Index
}

// IsSealedBefore reports whether term is the first after the seal, so that no other leader has appended since.
func (c *ShardCommit) IsSealedBefore(term uint64) bool {
	return c.GetSealedTerm() != 0 && c.SealedTerm+1 == term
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
