# A store with a stalled fsync won one term twice

**Found by** a model testing the contracts of libraries. With one stalled fsync, one nearly full disk and two kills, 5 or 6 of 12 confirmed pages were lost. No disk was lost.

**Cause.** With asynchronous writes, Raft emits vote requests before the candidate's term is durable, and two peers elect it without its own vote. It restarted in the old term, and won the same one again with another log. One position then named two entries. Coordinators ran the same code.

**Fix.** `Group.process` holds vote requests until the write of their term has completed.

That alone was a regression: an election then has two fsyncs in sequence, and with fsyncs of 1 s none succeeded in 10 of 10 runs. So a candidate's election timeout now starts when its requests leave.

## What may leave before its write is durable

| Output | Waits | Why that is safe |
|---|---|---|
| Vote request | Yes | |
| Vote, pre-vote and append response, a replica's own included | Yes, by Raft | |
| Registration of a term | Yes | It begins with the vote request. A greater registered term only makes a recovery wait for more peers. |
| Pre-vote request | No | It promises nothing. |
| Append | No | The leader's term is durable, so it never leads that term again, and its entries have no rival. It counts itself only after its fsync. |
| Commit index in an append, heartbeat or probe | No | It states what a quorum has synced. With two voters it waits, since the removed one destroys itself. |
| Heartbeat response, probe reply | No | It says that the follower has not voted in a later term. The term in memory is at least the durable one. |
| Transfer of leadership | No | The successor holds an ordinary election. |
| Snapshot, shard report, registration of a membership | No | They have applied state, and Raft applies only committed entries that are locally durable. |
| Recovery reply | Yes | It is queued behind every earlier write. |
| Reply for an absent replica | No | It is no vote or acknowledgement. |
| Bounds in the restart record | No | Their term may be unsynced, so `NewGroup` raises the term again. |
| A coordinator's answer to a registration of terms, shards or a store's incarnation | Yes | It is a committed proposal, for a read too. |
| A coordinator's answer to a peer's incarnation | Yes | It follows the fsync of the file. |

**Tests.** `TestCandidateWithStalledWriteWinsNoTermTwice`, `TestRandomFaultsWithStalledWritesKeepOneHistory` and `TestElectionSucceedsWhileEachSyncTakesAnElectionTimeout`. `model_stalled_write.pml` loses a commit with `-DREQUEST_VOTES_BEFORE_WRITE`. The simulation has the fault `stalled_write`; whether it alone finds this bug was not measured.

**Cost.** An election takes one more fsync.
