# The combine queue

## Problem

A counter sums integers without conflicts, but nothing can react to its value, and other aggregates need a read and a write of one hot cell. A count of distinct referrers needs both.

## Layouts

These were compared by reasoning; only the last was built.

| Layout | Why not |
|---|---|
| A row per key, with a column per update | One scan, and so one round trip, for each key. |
| A notified row per transaction | No scan, but concurrent batches get updates to the same hot key, and conflict. |
| A notified row per bucket of keys, with a scan of the bucket | A claim on the bucket keeps batches apart. But each scan steps over every update deleted in the last retention period: at 10 transactions a second, 6,000 rows for each that it returns. |
| **A notified row per bucket and 4 s of start timestamps** | Chosen. A scan meets only its own segment's deletions, and a transaction that commits late notifies its own segment. A long outage leaves many bounded segments. Two segments of one bucket can conflict, and are then retried. |

A run drains its whole segment. Stopping at a limit and notifying itself would bound the transaction, but the watermark would pass the updates that remain.

The observer is weak: deleting the update is what makes it count once. The page observer of the example must be strong although it writes a cell of its own, since a page can return to its recorded targets. A newer run would then write nothing, and an older one could still commit.

## Cost of the example

[earlier-measurements.md](../measurements/earlier-measurements.md#the-tutorials-view) has the figures, of seeds 61 to 63. The same comparison with seeds 51 to 53, at a load average of 73 to 224, gave 593, 821 and 758 changes per CPU-second without the view, and 609, 632 and 565 with it. Its p99 freshness was 0.6 to 1.6 s without, and 1.5 to 3.0 s with. The one steady figure of both series is 20% more network bytes; the CPU cost needs a quiet machine.

The view reads each changed page a second time, and writes an ack, its own record and the pairs. It was not tuned. In one profile of a store, the largest addition was the seeks of its gets.
