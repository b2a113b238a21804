# `--memory` is not a bound

**Found by** a model measuring nodes under overload and reading the code. [memory-budget.md](../decisions/memory-budget.md) has the design: each large use of memory has a share, and these had none. Figures are peak resident memory, from one run each.

## Fixed

| Memory | How it showed | Fix | Test |
|---|---|---|---|
| A backlog of long URLs | Without a worker, 60,000 URLs of 4 KB took a store with 512 MiB to 1,260 MiB. The limit counted rows. A key is held twice, and copied again at a checkpoint. | A shard's backlog is also full at 256 bytes of keys for each row of `--max-backlog`, at least 5 MiB, and at ten times that for blocked rows. The same load got 429 after 4,000 pages, at 226 MiB. | `TestLongRowKeysFillTheBacklogByTheirSize` |
| A client's send queue | A store that was alive but read nothing left each timed-out attempt in the queue. | The silence check frees abandoned requests. Their entries stay, or a stream that never connects would no longer be watched. | `TestRequestIsNotSentAfterItsContextHasEnded` |
| Buffers of finished transactions | A worker reached 112% of its budget. In the test, a client kept all 64 MiB of eight transactions whose unlocking was delayed. | Above 32 MiB of them, a commit of over 256 KiB waits for its own unlocking. | `TestClientBoundsTheBuffersOfTransactionsThatAreUnlocking` |

**Cost.** Ingest of long URLs gets 429 at a shorter backlog. A large commit can return up to 4 s later while a shard is slow.

Later fixes cover [expanded lines](bug-memory-budget-omits-expanded-lines.md), [old locks](bug-memory-budget-omits-old-locks.md) and [notifications](bug-memory-budget-omits-notifications.md).

## The worker

With the bound on buffers, a worker with 512 MiB reached 102%, 83% and 88% in three runs of `bench/memory.py large-pages`. That is no measured gain over the earlier 82 to 101% with one batch, so one batch of the largest pages could still pass the minimum budget. [That has a fix of its own](bug-worker-exceeds-minimum-memory.md).
