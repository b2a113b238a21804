# Another cluster accepts the bare `snapshot` of a query

**Found by** a model reviewing [the fix for feeds](bug-known-feed-continues-on-another-cluster.md). A program passes the `snapshot` of cluster A's answer, without `index_id`, to cluster B, which ran at the same time. B answers from its own rows at that timestamp. The answer has B's `index_id`.

**Cause.** A query's snapshot is an ordinary timestamp, and both oracles cover the same range. B gets the same request from a program that has the timestamp from B, which the manuals of all releases allow. So B must answer, unless the 64 bits themselves differ between the clusters.

**First attempt.** Default queries read at the stable timestamp rounded down to one with the index's tag, and waited if that was below the gateway's floor. The gateway's tests passed. But a commit is then invisible until the stable timestamp has left its millisecond. With three idle stores in virtual time, for four commits each:

| Oracle | Until a default read shows the commit | With rounding |
|---|---|---|
| Follows the clock | 0.5 ms | 6 to 127 ms |
| A minute ahead of the clock | 0.5 ms | Not within 10 s |

An oracle that is ahead stays in one millisecond. That is so after a step of the clock, and for up to 15 s after a rebuild. A program that polls for its change would stop working then, so the attempt was dropped. It also read each answer twice.

| Not built | Why |
|---|---|
| Require `index_id` | It breaks the programs of releases that had no such parameter. |
| Report a tagged alias of the snapshot that was read | Commits between the two would be on the wrong side of the reported timestamp. |
| Also make an oracle that is ahead change its millisecond each round | It would end the stall, but not the delay of up to a round for every default query, and the oracle would stay ahead for longer. |

**Fix.** Each term of the oracle uses a random range of 64 counters in every millisecond, and the coordinators keep the list of these [epochs](bug-undetected-rollback-keeps-checkpoints.md). A snapshot outside the range of its epoch gets 410. Reads and stable timestamps are unchanged, so no commit shows later. Own counters had been rejected on the assumption of a fixed range for the highest load. Here an allocation that does not fit continues in the next millisecond, and the range doubles only under a sustained load or for a larger batch.

The neighbors of a range are accepted, since a watermark is a predecessor. So are the first and the last timestamp of each millisecond, which a program may compute from a time, and which no epoch with a range allocates.

**Test.** `TestBareSnapshotOfQueryIsRefusedByAnotherCluster`, `TestEpochsWidenWithLoad`.

**Cost.** Each widening waits for one commit of the coordinators, at most 11 in a term. An exact snapshot from an earlier epoch costs a call to the coordinators. Other timestamps that a program computes get 410.

**Still open** as `bare-snapshot-accepted-by-another-cluster` (`TestBareSnapshotIsRefusedByClusterWithOverlappingCounters`). A foreign counter falls into the range with a probability of its width in 131,072: 1 in 2,000 at first. A range does not narrow again within its term. No fix can be exact: two clusters that never communicate draw from the same 64 bits, which the released manuals let a program store alone. A request with `index_id`, or with a cursor, is refused exactly.
