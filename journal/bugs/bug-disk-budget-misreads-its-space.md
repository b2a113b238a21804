# Four wrong measurements of a disk's space

**Who found it:** models reading the code and stressing full disks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A disk whose `statfs` failed admitted everything. | Any error meant "unlimited". | Only an unsupported call does. Otherwise the disk is full for clients, and keeps its last value less the writes since. | `TestDiskWithUnreadableFreeSpaceIsFull` |
| A stray file in the data directory enlarged the ballast and the reserve. | The headroom covered the rewrite of any file. | Only `log` and `data` are measured. | `TestStrayFileDoesNotEnlargeTheHeadroom` |
| A new store refused a disk of the documented 384 MiB. | Its identity file had taken a block. | The capacity is rounded up to 1 MiB. | `TestDiskOfMinimumSizeHasMinimumCapacity` |
| An idle store rejected ingest with more than its reserve available. | Memtables count as written, and without writes nothing flushed them. | They are flushed once they exceed the space above the reserve, which an idle store checks every 2 s. | `TestIdleStoreAdmitsWritesIfOnlyItsMemtableMadeItFull` |

**What failed:** the lower flush limit alone did not help, since the scheduler slept until the next write.

**Cost:** smaller flushes just above the reserve.
