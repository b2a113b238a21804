# Deletions took a small store below 24 MiB, and it then refused all of them

**Who found it:** a model testing the last fixes.

**How it showed:** with 26 MiB free, an `expire` of 15,000 pages did not end in 120 s (5 of 5). It ended with 28 and with 32 MiB.

**Cause:** the admission of deletions bounds only the versions above the safe point. Their log entries took the rest of the space, and only further writes would have freed those: truncation follows the bytes written, and the last segment is released only once it is full.

**Fix:** a disk with under 28 MiB is *critical*. Every 5 s its store then truncates the applied entries, whatever the retention; it keeps those that any replica lacks. On an exhausted disk, a segment of the log or the catalog also ends once it is mostly garbage. [All garbage is due](bug-sparse-garbage-stays-on-exhausted-disk.md) on a critical disk, too.

**Result:** `expire` ended within about 30 s in 5 of 5 runs. With 26 MiB as the limit, the log was released later and the steps were smaller: one of five runs on a busy machine still had a backlog after 60 s, although it admitted deletions.

**Tests:** `TestCriticalDiskReleasesEntriesThatAllReplicasHave` and `TestLogWithoutEntriesReleasesItsLastSegmentDuringShortage`.

**Cost:** on a critical disk, a flush of each written shard every 5 s. At first only a leader kept entries for a lagging replica, which [was a regression](bug-disks4-critical-disks-strand-restarted-store.md).
