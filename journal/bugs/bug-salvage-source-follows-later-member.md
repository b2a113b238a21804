# `recover-shards` could wait for ever on `shard 1 has a leader`

**Found by** `TestRebuildRefusesCopiesThatPrecedeSplit`, which failed in 11 of 320 repetitions with three replicas.

**Cause.** A source commits its log by a heartbeat from a sender that is no member, and Raft takes that sender for its leader. The sender was the next free replica ID. On an old copy, a later member has that ID. Its requests for votes made the supposed leader count as active, without a gap if its election timeout was the shortest possible.

**Fix.** The sender is a constant that no membership reaches. The two other callers that raise a commit index this way, for a snapshot's position and for a committed membership, use it too.

**Test.** `TestCopyWithUncommittedEntriesIsSalvagedBesideLaterMember`.

**Cost.** None.
