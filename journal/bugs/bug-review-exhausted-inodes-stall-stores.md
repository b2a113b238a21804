# A disk without free inodes stalled all shards

**Who found it:** a model reviewing the operation of a cluster.

**How it showed:** after another program had taken all inodes, ingest got 503, deletions and a backup did not finish, and `status` named no full disk.

**Cause:** only the free bytes decided the state of a disk, and the headroom had no inodes. Each new log segment and each replaced file waited for one.

**Fix:** a node keeps empty files in `SPARE_INODES`, deletes one when a creation finds no inode, and takes back the inode of each file that it deletes. With too few free inodes the disk is `full`, and `status` and the 429 name the cause. So it is while the ballast cannot grow because of a quota, which `statfs` does not show.

**Tests:** `TestDiskWithoutFreeInodesIsFull`, `TestFilesAreReplacedWhileAnotherProgramTakesAllFreeInodes`, `TestDiskWithExceededQuotaIsFull`. The quota was only simulated.

**Cost:** 128 empty files for each node, and one for every eight of its files.
