# Many frequently written rows stopped reloads and backfills

**Found by** a model fixing [the same for a few rows](bug-observers2-hot-rows-starve-spilled-rows.md).

**Symptom.** In a test of the queue, rows that were rewritten during each of their runs kept it above a quarter of its limit. No spilled row was reloaded, and no backfill advanced, although the worker ran every row that it got. On real processes, 1,000 such rows with keys of 1,000 bytes left 20,000 of 30,000 spilled rows unobserved after 90 s. With the fix, all were observed within 40 s.

**Cause.** A reload or a backfill step needed a short queue, and such rows never leave it.

**Fix.** Each of the two also gets its next step once the rows of its last step have had their run. If the unclaimed rows leave no room for a reload, some are spilled first. The rows of the last step stay in memory until their run, and those of a backfill do not count toward a refused write.

| Failed attempt | Result |
|---|---|
| Keep the step beside the queue's limit | `TestSpillsLoseNoChangeAndBoundMemory` found 11 notifications for a limit of 8. |
| Spill a reloaded row again if it has over two notifications | A hot row went back to disk with its oldest notification in every pass, and the watermark stood still. Now only the notifications between its oldest and its newest are spilled. |

**Tests.** `TestManyClaimedRowsDoNotStopReloads`, `TestManyReadyHotRowsDoNotStopReloads`, `TestManyClaimedRowsDoNotStopBackfill`.

**Cost.** While an observer catches up, new changes wait behind one step, and can be spilled at half of the limit. During a backfill, the queue of an observer that throttles writes can exceed `--max-backlog` by one step. Each planning pass visits the ready rows. None of this was measured.
