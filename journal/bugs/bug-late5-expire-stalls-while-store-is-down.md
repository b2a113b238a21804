# On critical disks, `expire` stalls while one of three stores is down

**Who found it:** a model testing [the fix for a restarted store on critical disks](bug-disks4-critical-disks-strand-restarted-store.md). It is a regression of that fix, and another trigger of [an earlier stall](bug-last2-expire-stalls-small-exhausted-store.md).

**How it showed:** three stores with 24,000 pages had 26 MiB free each, and one was killed. An `expire` of all pages took the other two below 24 MiB and did not end in 130 to 150 s (3 of 3, and 2 of 2 with 25 MiB). In four of those runs about 8,000 pages stayed in the backlog. A further deletion got 429. The logs had 3.2 MiB; before that fix they had under 0.8 MiB, and `expire` ended in about 105 s. Once the store was started again, `expire` ended in 18 to 59 s in four runs, and not within 60 s in the fifth. No commit was lost.

**Cause:** `getReplicatedIndex` includes the store that is down, so no replica releases an entry that it lacks. Before that fix, the followers did.

**The rejected fix** had two parts:

- A critical store released all applied entries, also those that an absent replica lacked, once its log was larger than the space left for deletions.
- The returning store then needed snapshots. So while the cluster took only deletions, a voter's snapshot could go down to 16 MiB of free space instead of half the reserve. As at the usual floor, a store with space for only one copy first destroyed its old replica.

With it the reproducing script passed: `expire` ended, and the third store caught up and passed `verify --replicas`. But all shards of that script together have under 3 MiB, so each snapshot fitted beside its old replica.

A second script had about 55 MiB of data on each store, and 26 MiB free. It killed s3, ran `expire` for up to 45 s, killed s2, and started s3, so that s1 and s3 were the only quorum.

| Further fault | Without the change | With it |
|---|---|---|
| None (one run each) | s3 destroyed no replica; 10 of 10 shards available | s3 destroyed 2 replicas, and received them again; 10 of 10 |
| s1 restarts once s3 destroys a replica, or else after 8 s (three runs each) | s3 destroyed no replica; 10 of 10 | s3 destroyed 1 replica; 9 of 10, and s3 unready, until the script ended about a minute later |

A destroyed replica does not vote until it has a snapshot, and only a leader sends one. So the change deleted a copy that the only quorum needed, where the log had been enough to catch up. That is worse than a stall that ends when the store starts. Without the destruction, a shard that exceeds the free space would never catch up, which is the earlier bug again. Releasing entries only for small shards was not tried: it would fix the script and not a store of realistic size.

**An untried idea:** let a log that only waits for an absent replica use the emergency space. Do not revert that fix: a store that never catches up is worse.

**Test:** `TestCriticalDiskKeepsSpaceForDeletionsWhileReplicaIsDown`, marked as expected to fail. It shows the cause in the Raft layer, on a leader whose free space it computes from the live bytes of its log, and does not run `expire`.

**Closed later** by [the admission controller](../decisions/admission.md). It is the rejected fix, with a headroom in which more snapshots fit beside their old replicas. Its stall needs full disks, a second store down and a restart of the sender.
