# A damaged file that no peer has stopped the whole store

**Who found it:** a model reading [the journal](../decisions/build-once.md).

**How it showed:** 5 of 143 repairs ended the store. So did a [damaged index](bug-damaged-index-of-partly-used-file-stops-store.md), and one of the first four runs of `files-repair-ignores-partial-copies` on one core.

**Cause:** a repair fetches the same file from a peer. The peers may have compacted it away, or the store may have built it itself.

**Fix:** the store deletes only the replicas that use the damage, and snapshots replace them. It first stops those replicas, and then requires this of a quorum of the other members, for each current shard of their rows:

| Condition | Otherwise |
|---|---|
| The member has applied the damaged replica's whole log, or has a successor with a later epoch. | The damaged log may be one of two copies of a commit. An unapplied entry may be an import without its files. |
| Its epoch and membership are those of the coordinators' map. | It may be a stale replica that is about to be deleted. |
| It has no unfinished import. | The files may not have a quorum yet. |
| It answered the search for the file without an error. | Its copy may have the same damage. |

A store describes no replica while it starts or makes this check, so two stores cannot count each other and both delete. If the check fails for 10 s, the store exits as before, with all its files.

A frozen replica takes its merge target with it, since the merge would delete that without a check. A split now waits for a repair before it takes the lifecycle lock, which the deletion needs.

**Not built:** fetching a peer's replica first, and swapping it in. That needs only one peer, but also space for two copies, and a second path for missed splits, merges and moves.

**Cost:** the affected replicas are transferred whole. Splits, merges and snapshots on that store wait during the check. A split reads its boundary sections twice.

**Limits:** the store still exits while a needed peer is down or makes this check too, in a shard of one or two replicas, for a staged file of an [unfinished import](bug-start-damaged-staged-file-stops-store.md), and for [a damaged log](bug-damaged-log-stops-store.md).

A [quarantine](bug-storage-damage-in-two-shards-deadlocks-start.md) has since replaced the lock during the check, and the exit of a starting store.

**Tests:** `test/replication/shipping/obsolete_file_test.go` and `TestOnlyCurrentReplicaThatHasAppliedTheLogIsCompleteCopy`. Some fail without the fix, without the check, without its comparison of positions, and without the split's early wait. The test of a frozen replica does not isolate the rule for its merge target. The reproduction passed 10 of 10 runs on one core, one of them with a file that the store had built.

**Under load:** the simulation's file damage reached no deletion in 48 seeds. So a patched build gave the damaged store no repair sources, and damaged leaders under load, with power losses. With a log retention of 32 KiB, 20 of 20 runs kept their data, over 120 deleted replicas.

With the tests' usual 4 KiB, many runs stalled. We first blamed damage on two stores. But the follower received a snapshot every 300 ms, and the leader had apparently truncated its log past each before the next append. Plain restarts without damage stalled too, in three of four runs.
