# Adding and removing an observer on a cluster with data

## Problem

Cells written before an observer's registration never notified it, so a new view was silently incomplete while `Wait` reported success. And no observer could be removed: without a worker its backlog refused writes for ever.

## Where the backfill runs

Both were designed; only the second was built.

| | A client scans and calls `Notify` | Each shard leader notifies its own rows |
|---|---|---|
| Traffic | Every value crosses the network once more, and each batch is a two-phase commit | One log entry with up to 1,024 row keys |
| Parallelism | Ranges and their owners must be managed | One cursor per shard |
| Resuming | Some process must be running, and take over | The cursor is replicated state |
| Backpressure | The refusal comes at the backlog limit, where ingest is refused too, so it must poll | The leader sees its queue |
| Watermark | `Wait` must also read a progress cell | The shard reports zero |

## The timestamp of a backfill's notification

- **The cell's commit timestamp** was the first plan, since the watermark then needs no special case. But an observer that is removed and registered again finds its old acks above those timestamps, and skips every row.
- **A constant 1** has the same fault.
- **A timestamp allocated at registration** is above every old ack, and below that of any run since. The watermark must then treat it as a change of any age, so it is zero while one is pending.

## Merges

Registration goes to the shards one by one, and a merge takes the union of their columns. A shard that had finished could thus give its neighbor a finished backfill, and the request to that neighbor would find nothing to do. So a merge restarts the cursor at the rows of a side that has no backfill timestamp, unless that side has no row of the table. Rows may then be notified twice; the ack skips them, unless the two sides had different registration timestamps. [A later fix](../bugs/bug-merge-runs-backfill-twice.md) ended that exception, and added the tombstones that the next section leaves out.

## Removal

A split leaves an observer's column in shards outside its table, from which a merge would bring it back. Removal therefore goes to every shard. Versioned tombstones would also cover a merge followed by a split within one call. They were left out: the result is an observer that `cutwater observers` still lists, and a second call removes it.

Removal showed a fault in the first combine queue. Its column is only notified, so updates that were pending at a removal, or added before the registration, stayed unapplied for ever. `BackfillColumn` lets its backfill find them.

## A notification and its cell in two shards

A review found that this first `BackfillColumn` could still lose an update. A backfill relies on a lock that is released after the registration notifying by itself. A queue's update does not: its transaction notifies the segment's row, which a split can put in another shard. If that shard released its lock before it was registered, and the update's shard had scanned already, the update stayed unapplied while `Wait` succeeded. A stranded lock or a slow registration is enough; `TestBackfillFindsCellWhoseNotificationPrecededRegistration` forces both.

| Option | Why not |
|---|---|
| Register without a backfill first, and with one afterwards | The watermark is wrong in between, and stays so if the client dies. |
| Notify the update's own row | One notification for each update, for ever, to cover one moment. |
| Backfill from the traces of `Notify` | Garbage collection drops them. |

Chosen: such a backfill asks every shard of the table whether it has the observer, allocates a timestamp, and scans only once its stable timestamp has reached that. A later commit notifies, and an earlier one is in the engine. A store asks once for all its leaders.

The same review found that `ListSubscriptions` called a backfill finished when the shards that it had reached were. A backup that began then did not restart it, and lacked the notifications of the other shards.

## Checks

Each guard was removed in turn, and a test failed: the cursor and the pending rows in the watermark, both merge rules, the check of a step against its registration, the leader's confirmation of a repeated registration, the removal of stored notifications, and the upstream's visible timestamp in `Wait`.

One run on three store processes, with `--max-backlog 2000 --split-bytes 64MiB`: the referring-domains view was added after 100,000 changes, while 40,000 more were ingested, and two stores and the view's worker got SIGKILL during the backfill. Its 4,993 counts were exact. Without a worker the link index then stalled, with the observer named in the error; it caught up 2.7 s after `remove-observer`. Added again, the view was exact again.
