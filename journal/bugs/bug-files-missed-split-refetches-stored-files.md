# A store that missed a split fetches the right shard's files again

**Who found it:** a model testing run files.

**How it showed:** a store that had missed a split and 20 MiB of writes received 244 MiB.

**Cause:** the right shard's snapshot is refused while the old replica overlaps it. The left shard's snapshot then released that replica's runs, which deleted the files of the right rows.

**Fix:** a snapshot that shrinks a replica retains its former runs until all of their rows have local replicas again.

**Test:** `TestStoreThatMissedSplitKeepsFilesOfRightShard`.

**Cost:** if the right shard has moved to another store, its files stay for 15 minutes, or one on a disk that is low.

**A restart between the two snapshots** still deleted them, since only memory retained them: a test received 1.3 MB again. From cluster version 8, a catalog record names the files. v0.4.0 would ignore it and reuse the file numbers, so it is not written earlier. The record is removed before its files, and at the start if one is damaged. It costs two catalog writes for each missed split, and a restart renews the 15 minutes. The test is `TestStoreThatRestartsBetweenSnapshotsOfMissedSplitKeepsFilesOfRightShard`.
