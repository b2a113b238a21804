# Incremental backups

**Problem.** Every backup was a full local copy, about 11 TB at the design size.

| What an increment has | Result |
|---|---|
| The run files that the base lacks | Not built. Collections rewrite unchanged rows, so the size would follow them and not the changes. |
| Whole changed rows | Not built. Each changed link would need a read of the old runs. |
| Changed cells, deletions and whole counter values | Chosen. It uses the feed's iterator, which skips older runs. The point reads of counters are 42% of the store's CPU for an increment. |

After 1% of 140,000 pages had changed, an increment had 1.8% of the full backup's bytes; with 1,400 pages, 1.3%. By file, links had about 1.2%, pages 2.1% and the ranking tables 3.6%. A likely cause, not measured, is that scattered rows compress worse than neighbors.

## Restoring a chain

| Option | Result |
|---|---|
| Import each part at its own timestamp | Not built. The totals could not be checked before the first write, and the stores would start with garbage. |
| Merge in the command | Chosen. The stores see a full backup, and `backup merge` and `revert` use the same reader. A chain of two took 6.6 s twice, against 4.5 and 5.3 s for its merged copy. |

A copy stands for its column's value *in its own backup*. If a later part changes only that column, as for a page that is pending, the merge must turn the copy into a value. It therefore holds one whole row in memory.

## Pins

| Named feeds | Result |
|---|---|
| One for the cluster | Rejected. Increments of the old chain would move it past a full backup that is still running. |
| One for a chain | Rejected for partitions: one that succeeds would move it past the base of one that has failed. |
| One for each partition of a chain | Chosen. With 64 feeds, that limits a pinned backup to 32 partitions. |

A pin's retained bytes include the flushes that followers install: three stores each reported 218.8 MB flushed, of which they had built 93 to 162 MB.

`--base` opens the manifest of every part, so that no increment extends a broken chain. An empty increment on 61 parts in MinIO took 1 s. This grows with the chain, and was not measured at the design size.

## S3

The AWS SDK was chosen for its credential chain and variables, which operators already use. Its transfer manager is not used, since an export must continue the upload of a killed process. The fault tests showed that the SDK does not retry a response whose error body is cut; the retryer now does. A lost response to the completion of an upload is recognized by a nonce in the object's metadata. The lock of a directory became a lease, which costs the command after a kill 8 s.
