# Notifications did not count against `--memory`

**Found by** a model [reading the code](bug-memory-budget-is-no-bound.md).

**Symptom.** In a test, an observer without a worker kept 10 MiB of long row keys in one shard and spilled none.

**Cause.** Spills counted only notifications, whatever their size. All limits were for one shard and observer, so a store's total grew with both.

**Fix.** Notifications get an eighth of the budget, divided evenly among the queues that the store's replicas can have, with at least 5 MiB each. A notification is estimated at five times the sum of its key and 64 bytes. A queue that throttles writes is full at its share, blocked rows included. Any other spills its ready and its blocked rows at half of it each. Reloads and backfill steps are bounded by bytes too, so that neither causes the next spill.

Followers cannot refuse entries, so the share counts them: stores of one copyset have the same replicas, and so compute the same limit. A limit that applies only while the measured total is too high was rejected. It would lift after each spill, and the reload would then cause the next one.

**Tests.** `TestLongRowKeysAreSpilledByTheirSize`, `TestSpillsAndReloadsStayWithinMemoryLimit`, `TestMemoryLimitFillsBacklogBelowItsRowLimit`, `TestManyQueuesShareTheMemoryOfStore`.

**Cost.** A small store with many queues returns 429 or spills before `--max-backlog`, above all while rows wait for an unavailable shard. By the estimate, three queues on a store with 512 MiB hold about 35,000 rows of 60 bytes each.
