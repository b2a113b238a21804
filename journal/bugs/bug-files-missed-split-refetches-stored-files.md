# A store that missed a split fetches the right shard's files again

**Who found it:** a model testing run files.

**How it showed:** a store that had missed a split and 20 MiB of writes received 244 MiB.

**Cause:** the right shard's snapshot is refused while the old replica overlaps it. The left shard's snapshot then released that replica's runs, which deleted the files of the right rows.

**Fix:** a snapshot that shrinks a replica retains its former runs until all of their rows have local replicas again.

**Test:** `TestStoreThatMissedSplitKeepsFilesOfRightShard`.

**Cost:** if the right shard has moved to another store, its files stay for 15 minutes, or one on a disk that is low. A restart between the two snapshots still deletes them.
