# Verify does not check work in progress

**Raised by** a model listing the known bugs: `verify` checks only active blocks, and excuses a ranked cluster size while an update of it is queued.

**Verdict: no wrong answer found,** by reading the code. `ok` means that every view is right once the work in progress has ended.

- A block promises nothing until it is active, and `verify` checks it from then on. Its sweep restarts after a new history and after a repair, which are the events that can change rows behind its cursor (`TestSweepRestartsInNewHistory`).
- A ranked size is excused only by an update that makes the second stage copy the size: a removal if the cluster is ranked, or an addition if it has two members. That size is itself verified, and its correction queues another update (`TestRankedClusterSizeFollowsRepairDespiteRunInProgress`).

The same excuse was wrong for queued corrections. [That is fixed](bug-views-repair-reports-success-with-wrong-anchors.md). The manual now says what `ok` covers.
