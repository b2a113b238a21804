# Deletions took a full disk to where no garbage was freed

**Who found it:** a model testing the fixes for full disks. 997f42e stalls too.

**How it showed:** three disks of 500 MiB had 72 MiB free, and 40% of the pages were deleted. The disks fell to 15 MiB, `wait` hung, and ingest still got 429 after nine retention periods. No data was lost. Likewise, a disk that was below a quarter of its reserve for any reason refused all deletions.

**Cause:** deletions were admitted down to a quarter of the reserve, without counting memtables. Their flushes continued to an eighth. Pruning left a sixth free, so from there it selected no file, whatever that would free.

**Fix:** each step of the way out now has more room than the one before it.

| Step | Limit |
|---|---|
| Deletions | At any rate while the memtables fit above a quarter of the reserve. Below that, while the versions above the safe point are under a quarter of the space above 24 MiB. That is computed from the run files, so a restart does not reset it. |
| Their replication | 16 MiB, while the cluster admits nothing else |
| Flushes | Memtables shrink with the free space. A flush stops at 12 MiB, and first releases the ballast. |
| Pruning, and a collection that frees more than its estimated output | 4 MiB, or half the ballast |
| Pruning of a file that two shards share | Half the space above 24 MiB, for the runs of both |

**What failed:** those limits passed the script. But in a harder run, with disks filled to the last byte and two restarts, the stores ended at 11 to 14 MiB and stayed there. Their logs had 59 to 67 MiB, and their catalogs had grown to between 16 and 28 MiB, since each keeps four segments of slack and spare files. On an exhausted disk both now use short segments without slack, the log keeps a quarter of its retention, and no rollups are written.

**Result:** on three real stores of 500 MiB with two restarts, one run each: ingest resumed after deleting 70% of the pages from 72, 30 and 0 MiB free, and after `expire` from 30 MiB. `verify --replicas` passed each time.

**What no fix can do:** a deletion is a version, which a quorum must store before anything can be dropped, and a file is immutable, so its live rest must be written before it is deleted. A disk that has under 24 MiB after releasing its ballast, or no room for the live rest of any file with garbage, therefore needs space from the operator. New writes stop at the whole reserve and observers at a third. Only deletions go further, and below a quarter each retention period gives them a quarter of what is left, so they approach 24 MiB only if none of them frees anything. In a large store [that can happen](bug-sparse-garbage-stays-on-exhausted-disk.md).

**Tests:** `TestGarbageIsFreedBelowSixthOfReserve`, `TestDeletionEndsStallBelowQuarterOfReserve`, `TestDeletionsBelowQuarterOfReserveWaitForTheSafePointAcrossRestarts`, `TestTombstonesAreCollectedBelowSixthOfReserve`, `TestGarbageOfFilesThatTwoShardsShareIsFreedOnExhaustedDisk`, `TestFlushTakesTheBallastThatABacklogCannot` and `TestLogReleasesItsSlackDuringShortage`.

**Cost:** below a quarter of the reserve, deletions come in steps of one retention period. A nearly full store flushes smaller files. With the shorter log, a follower that is down needs a snapshot sooner. Without its ballast, a disk counts as exhausted 16 MiB earlier.
