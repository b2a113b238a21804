# Background work follows writes

## Problem

At e3957db, on one store with 1.3 million pages and a retention of 15 s:

- 20 changes a second cost 184 to 387 file reads each, and a restart 127,000. Any change made a partition's estimate due once in each retention period, since [a small deletion can hide a large value](bug-storage-garbage-of-large-values-stays.md), and estimates are not stored.
- Garbage reached 57%. Estimates started first and could take both compaction slots. A collection started only while both were free, so merges starved it too.
- Estimates and compactions filled the index cache, on followers too.

## Options

| Option | Decision |
|---|---|
| Sample only after a large change | No: a deleted large value would stay indefinitely. |
| Store the estimates in the catalog | Not now: it changes the stored format. It would make a restart free. |
| Let writes earn a budget of seeks | No: the estimates after large changes already follow the writes, and an idle store would never finish. |
| Sample only the rows of new runs | Not built. It follows the writes exactly, but its errors add up, so full samples would still be needed. |
| Estimates after large changes are due; all others share a fixed rate | **Chosen.** Its cost does not depend on the data, and a burst covers a small store. |
| After a restart, count no partition as changed | No: a mass deletion before it would stay. They are sampled at the fixed rate, and one that proves to be mostly garbage is not charged. |
| One slot for estimates | No: by arithmetic, estimates at 2 ms a read would then lag from about 400 changes a second, and collections with them. |
| One merge after each collection of a shard, as before | No: once collections get their slot, each adds runs to all partitions, and a merge serves few. Merges get as many bytes as the collection. |

Only the chosen options were built. An estimate also no longer excludes its shard's compaction. It is discarded if a collection, pruning or split has changed its partition meanwhile.
