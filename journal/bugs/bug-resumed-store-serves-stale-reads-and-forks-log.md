# A store that resumed from a VM snapshot served stale reads, and forked its log

**Who found it:** a model reasoning about [restored memory](bug-snapshot-with-memory-loses-commits.md). No test can resume a process. The tests instead give the other nodes the state that the forgotten part of its run would have left. Nothing was run on a hypervisor.

## Stale reads

**Cause:** commits needed all voters or the [registry](../decisions/commit-registry.md), but a quorum confirmed a read. The resumed replica and one that had missed the later commits are a quorum.

**Fix:** a confirmation follows the rule for commits. It needs all of three or more voters, or a quorum and a read of the registry, which must have no later term and no entry that the leader lacks. That read takes no fsync, and does not wait behind registrations. A shard's confirmations all use probes, whose replies carry the end of the follower's log. So a leader also notices a forgotten entry that all voters had.

**Test:** `TestResumedStoreConfirmsNoStaleRead`.

**Cost:** each confirmation probes all followers. While one is down or over 25 ms late, and always with one or two replicas, it takes a call to the coordinators. Reads at or below the stable timestamp take none.

`bench small-transactions --duration 4s` on a tmpfs, alternately on a 32-core machine with a load average of 170 to 300, before and after all fixes of this file. The runs are very noisy, but five of six pairs show a cost.

| Stores | Transactions per CPU-second before | After |
|---|---|---|
| 1 | 7,174, 4,896, 4,215 | 6,014, 4,273, 6,564 |
| 3 | 6,992, 3,452, 4,669 | 2,966, 2,484, 4,106 |

## Replicas that differ

**Cause:** a resumed leader appends at indexes that it has already used in the same term. Raft takes such entries for equal. That needed no second fault: the next leader accepted the resumed one's entry in place of its own.

**Fix:** a leader ends each proposal with a checksum of its data and its predecessor, as a protobuf field that decoders skip. Appends, acknowledgements, vote requests, probe replies and registrations carry the checksums of the positions that they name.

| Conflict | Effect |
|---|---|
| With the leader of the entry's term | That term ends. |
| With a candidate | It gets no vote, since either entry may be committed. |
| With the registered position | The candidate records lost writes, and exits. |
| With a later leader | The node exits, and must be replaced by an empty one. |

| Option | Verdict |
|---|---|
| A random number in each entry | The snapshot restores the generator too. |
| End the term whenever a connection is new | It misses a follower whose connection was idle, and costs an election for each restart of a follower. |
| Register each append before it is sent | Every commit would wait for the coordinators. |
| Truncate the log instead of exiting | Raft cannot replace an entry by one of the same term. |

**Tests:** `TestResumedLeaderLeavesNoReplicasThatDiffer`, `TestReplicasWithDifferentEntriesDoNotElectEachOther`, `TestReplicaWithOtherEntryAtRegisteredPositionDoesNotLead`.

**Cost:** 10 bytes, one copy and one hash for each entry.

This left a gap at [the start of a truncated log](bug-resumed-leader-keeps-truncated-entry.md).

## A former sole voter

**Cause:** a sole voter won a term without asking anyone, and wrote its empty entry before the registry refused it. Killed in between, it [passed](bug-restored-former-sole-voter-passes-registry.md) at its next start.

**Fix:** it counts its own vote only once its candidacy is registered, like any other candidate.

**Test:** `TestResumedSoleVoterThatIsKilledInItsElectionDoesNotLead`.

**Cost:** one more write of the coordinators for each election of a sole voter.

## All voters at once

Voters that all resume together [still confirm each other](bug-resumed-voters-confirm-each-other.md) for a short time.
