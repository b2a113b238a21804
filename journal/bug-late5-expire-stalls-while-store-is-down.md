# On critical disks, `expire` stalls while one of three stores is down

**Status:** open, as `expire-stalls-while-store-is-down`. No fix was attempted: it was found when no time was left to test one.

**Who found it:** a model testing [the fix for a restarted store on critical disks](bug-disks4-critical-disks-strand-restarted-store.md). It is a regression of that fix, and another trigger of [an earlier stall](bug-last2-expire-stalls-small-exhausted-store.md).

**How it showed:** three stores with 24,000 pages had 26 MiB free each, and one was killed. An `expire` of all pages took the other two below 24 MiB and did not end in 130 to 150 s (3 of 3, and 2 of 2 with 25 MiB). In four of those runs about 8,000 pages stayed in the backlog. A further deletion got 429. The logs had 3.2 MiB; before that fix they had under 0.8 MiB, and `expire` ended in about 105 s. Once the store was started again, `expire` ended in 18 to 59 s in four runs, and not within 60 s in the fifth. No commit was lost.

**Cause:** `getReplicatedIndex` includes the store that is down, so no replica releases an entry that it lacks. Before that fix, the followers did.

**The tester's lead, untried:** let a log that only waits for an absent replica use the emergency space. Do not revert that fix: a store that never catches up is worse.

**Test:** `TestCriticalDiskKeepsSpaceForDeletionsWhileReplicaIsDown`, marked as expected to fail. It shows the cause in the Raft layer, on a leader whose free space it computes from the live bytes of its log, and does not run `expire`.
