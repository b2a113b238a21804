# `restore --partition` accepted a backup whose pages were never indexed

**Found by** a model testing the known limits.

**How it showed.** A backup had lost the chunks of its notifications. The whole restore refused it, but two partitions exited with 0, and 100 of 200 pages stayed out of the views.

**Cause.** Partitions exchange only totals, and the comparison of pending pages with notifications needs all files.

**Fix.** Partition 1 of a whole backup checks all files before it begins. A directory of a partitioned backup cannot, so it imports a notification for each of its pages that is not indexed. Exchanging the sets was rejected: each takes 8 MiB, and a receipt holds 1 MiB.

No total covers a lost chunk that had only tombstones. Only 5ddd1e8 could write such a backup.

**Test.** `TestPartitionedRestoreLeavesNoPageUnindexed`.

**Cost.** Partition 1 of a whole backup decodes all of it. A partitioned backup's command holds the keys of its pending pages in memory.
