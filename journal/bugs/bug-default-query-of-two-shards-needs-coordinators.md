# A default query of two shards waited for the coordinators

**Who found it:** a model testing the core.

**How it showed:** without coordinators, each of six URLs was answered alone, but a lookup of all six got 504 for the whole outage. With coordinator fsyncs of 1.2 s, such queries took up to 4.8 s. v0.4.0 has it too.

**Cause:** a View reads at the stable timestamp of its first shard. A later shard that has not confirmed that timestamp confirms its leadership, which reads the commit registry. Without coordinators no shard confirms a later timestamp, so the difference stays.

**Fix:** after 200 ms, the later shard has a quorum confirm its term, and restarts the View at its own confirmed timestamp. While a confirmation is overdue, further Views start none and restart immediately.

The restart must not undo a takedown. So each leader keeps a *view floor* in memory: the greatest stable timestamp that it has reported to `GetStableTimestampOfRange`, on which takedowns wait, or else its first timestamp, which exceeds all reports of its predecessors. The first shard returns its floor, and the client sends it to the others. Below the floor, the minimum or the preferred timestamp, the read waits as before. v0.4.0 ignores the three new fields, and without a floor there is no such restart.

**Rejected:** a restart after only a quorum's confirmation, without a floor. A quorum that has resumed from VM snapshots confirms its former leader, which would move a View that began in a healthy shard below a takedown.

**A second bug, found by the model that fixed this one:** a deposed leader restarted a View below a lock without any confirmation, although its successor may have released that lock before a takedown returned. Such a restart below the floor now needs the full confirmation. This was shown with direct requests to a store in virtual time, not on real processes.

**Tests:** `TestViewOfTwoShardsNeedsNoCoordinator`, `TestViewWithoutCoordinatorsRestartsBelowNoLowerBound` and `TestDeposedLeaderRestartsNoView`.

**Cost:**

- A View's confirmation in a later shard takes a task and a timer. The effect on throughput was not measured.
- If a shard's last confirmed timestamp precedes a takedown, the start of the gateway or the start of the first shard's leader, the query still waits for the coordinators.
- A query that meets a lock from before the floor now needs the coordinators.

**Not changed:** the first shard of a View is confirmed only by its quorum, as [an earlier fix](bug-takedown-skips-unavailable-shard.md) chose. That was [another bug](bug-resumed-quorum-shows-blocked-page.md).

**Still open,** as `query-after-leader-change-needs-coordinators`: a new leader's floor is its first timestamp. If the coordinators fail before another shard has confirmed that, a query of both waits. `TestViewNeedsNoCoordinatorAfterChangeOfLeader` is marked as expected to fail. A fix must replicate the floor in the shard's log, which changes its format and was not built.

On real processes, with 12 outages in each run, 19 of 20 runs passed after the fix, and so did 25 runs with 3 outages. One got 504 on a loaded machine. Its cause is unknown, since it did not repeat with a build that logs the waits. A change of leader is only a guess.
