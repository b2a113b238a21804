# Reservations blocked a cell for an `Update` that could not commit

**Found by** a model testing transactions, in four ways. All followed from [the fix for slow writers](bug-txn-update-starves-behind-faster-writer.md).

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `core-timed-out-updates-block-cell` | 16 writers with timeouts of 2 s committed nothing for 28 of 30 s. | The oldest call, which is closest to its deadline, reserved the cell, and did not release it after that deadline. | A call reserves only with time for two more attempts, and always releases. |
| `core-update-behind-set-if-newer-blocks-writers` | A slow call lost to `SetIfNewer` without end, and blocked all other calls. | Conditional writes ignored reservations. | A younger one waits in the cell's retry queue. |
| `core-wide-update-blocks-other-writers` | A call with 100 contended cells never committed, and blocked 64. | It reserved at most 64. | It reserves up to 1,024. |
| `core-update-of-over-a-minute-starves` | A call with attempts of 65 s never committed. | Renewals ended after a minute. | They last for twice the previous attempt, if that is longer. |

**The kind.** A call that loses twice despite its reservation, and would get no more cells or time, releases it until it has lost four more times. [One loss](bug-raft-update-drops-reservation-after-inflight-commit.md) was too few.

**Tests.** `TestUpdatesWithTimeoutsKeepCommitting`, `TestSlowUpdateCommitsBesideSetIfNewer`, `TestUpdateOfManyContendedCellsCommits`, `TestUpdateWithAttemptsOfOverAMinuteCommits`.

**Cost.** `SetIfNewer` can wait for one attempt of an older `Update`. A cancelled call can take 0.5 s longer to return if the store is unreachable.

**Limit.** A call with over 1,024 cells that are all written during each of its attempts still starves. The manual lists that limit.
