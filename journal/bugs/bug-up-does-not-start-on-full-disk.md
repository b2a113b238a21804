# `up` does not start on a full disk

**Who found it:** a model that filled the disk of a stopped cluster, on XFS, ext4 and tmpfs.

**How it showed:** `up` exited with 1. The same nodes, started separately, answered queries.

**Cause:** the launcher writes four small files and opens the logs, but only nodes had reserved space.

**Fix:** each of those writes takes blocks and inodes from the headroom of the first store, by the code that the store uses. A reserve of the launcher's own would be missing from the directories of earlier releases.

**Test:** `TestClusterStartsOnFullDisk` takes every block and inode of a tmpfs, before each of two starts.
