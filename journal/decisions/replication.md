# The Raft host, returning disks and merges

## Scheduling

One event loop owns all groups and does no I/O; the log writer and the appliers are separate (`AsyncStorageWrites`). A pool of loops was not needed: payloads pass through the loop as pointers.

Idle groups are quiescent; see [idle-shards.md](idle-shards.md).

## Snapshots outside Raft

The usual design creates an uninitialized replica for the first message, which then has a term, a vote and a log but no range. Here a node answers for an absent replica without any state, with just enough for the leader to send a snapshot. The receiver stops the replica if there is one, ingests the files, and starts it as after a restart. Start-up, split and snapshot therefore share one path, in which the log is reset to continue from the state machine, so the log and the engine never need an atomic update.

What this missed: if two of three stores skip a split by installing later snapshots of the parent, the child has no quorum and so no leader to send snapshots. A leaderless replica now seeds absent voters.

## Disks that were rolled back

An old disk forgets acknowledgements and votes.

- First idea: withhold the vote until a leader has caught the replica up. That is not enough. A replica that forgot its vote for term 6 accepts the deposed leader of term 5, and the two commit conflicting entries.
- So the replica ignores Raft until it has heard from peers that cover every quorum it was in. With three replicas that is both others. The cost was that a restart during another's outage stopped the shard; [term-registry.md](term-registry.md) removes most of it.
- A store that is replaced by an empty one, or declared lost, counts as having answered: it is the one disk of the minority. Without this, a wipe followed by a restart of the whole cluster would never recover.
- A leader that holds a lost acknowledgement could remove the replica and add it again as a learner. Forcing a new term resets the leader's progress with no membership change, for the price of one election.
- A split's child could have voted in an earlier run. It skips recovery only if the split entry is beyond every log that the parent's recovery saw. Otherwise every split would need all three stores.

A restarted replica cannot rely on the leader alone while the third replica is down, although that leader never stepped down. These two histories look the same to both:

1. The third replica died, and the follower crashed and restarted.
2. The third replica won an election with the follower's vote and committed with it, while the leader was paused. Then it was cut off, and the follower's disk was rolled back.

Acknowledging the old leader in the second loses commits with only one damaged disk; `TestRolledBackReplicaDoesNotConfirmDeposedLeader` runs it. Between these three replicas only a clock could tell the two apart; [a fourth party](term-registry.md) can. A replica that stops gracefully could leave its last term with the leader, to be used once. That was not built: it needs a guard against a delayed message of an earlier run, and it does not help after a crash.

The fault harness then found three ways for recovery to wait for ever; see [fault-testing.md](fault-testing.md). A fourth, found by the replication tests, affects one-replica clusters: the removed voter of two destroyed itself, and the other lost the unsynced commit index. Two-voter groups now sync that index before sending it.

A fifth came from fault seed 1153. Of four voters in the middle of a move, only the leader and the removed one learned that the removal was committed; that one destroyed itself, and the leader's disk was lost. The other two had the entry, but needed three votes. A tombstone already answered with the committed membership, but only a two-voter group could use it, since with more voters an equal entry of an older term may be uncommitted. A membership now names the term that proposed it, so any replica can find the entry and commit it.

## Merges

Letting the frozen right shard drive the merge needs it to find out, after a crash, whether the left committed, and the left may have split or moved since. So the left shard records its intent, blocks its other changes, and decides, like the primary of a transaction. An abort always advances the right's epoch, which refuses a freeze that is still on its way.

## Garbage collection

Replicas could collect on their own, with no log traffic. Collecting through the log scans once instead of three times, cannot race with splits and snapshots, and keeps replicas identical byte for byte, which `verify --replicas` relies on.

The safe point comes from timestamps sampled against the monotonic clock. Subtracting the retention from the current timestamp would let a forward clock step fail every live reader. A new coordinator leader has no samples, so it collects nothing for one retention period.
