# Transferring large shards

## Problem

A snapshot decoded, filtered and encoded every key of one view. For a shard of 100 GB that pins every replaced file and the log for the whole transfer, and any failure begins it again.

## Options

| Option | Verdict |
|---|---|
| Partitions from any replica, then the keys above a timestamp | Not built. A commit can apply late with an old timestamp, and a restore imports old ones. A collection in between drops a tombstone, or a counter that sums to zero, whose older keys the receiver then keeps. |
| Partitions, then the flush files written since | Not built. It is exact, but the source keeps all those files, which is the log under another name. |
| **Passes over the source's present files** | Kept. The result is the runs of one view, so no argument about timestamps is needed. A compaction at the source only makes a file be sent again, so collections wait during the passes. |

The price is that a transfer has one source. [It resumes](../bugs/bug-transfer-starts-again.md) only from that one. The rate of a rebuild under load has not been measured.

## What failed

After a long transfer, Raft probes at the index at which it asked for the snapshot. The log no longer has that, so it asks for another snapshot, and would for ever. A new leader does the same after its predecessor's transfer. The offer now has the base of the sender's log, and a receiver that has that entry declines. For the same reason the log is released only once an offer is accepted.

The first test of this passed without the guard, because nothing was written after the snapshot's index.

Since [files are built once](build-once.md), the receiver pulls them from all replicas, and the rules for one source are gone.
