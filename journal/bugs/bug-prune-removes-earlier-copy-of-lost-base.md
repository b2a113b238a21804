# Prune removed an earlier copy of a lost base

**Who found it:** the model test of prune.

**How it showed:** a backup was copied with `cp`, and then became the base of an increment in another root. The original was deleted or damaged. Prune removed the copy.

**Cause:** the copy precedes the record, and nothing links it to the original. Its content is that of a backup without increments, which an earlier analysis took for proof that no fix exists. But its metadata differs.

**Fix:** the manifest has `instance_id`, a hash of what no copy preserves: the inode numbers and creation times of the directory and of its first file, or on S3 the URL and that object's modification time. A backup that does not match, or that was merged from one, gets `keep_unrecorded`, like a merged copy without its source.

**Tests:** `TestPruneKeepsEarlierCopyOfLostBase` in five variants, `TestPruneRemovesRenamedBackupAndReleasedCopy`, and the two tests of `GetInstanceID`. The model now exempts only increments that were [taken of a copy](bug-prune-removes-base-of-copied-increment.md); its 120 seeds do not reach this bug.

**Cost:** a mirror, a backup that was moved to another filesystem or S3 prefix, and a filesystem without stable inode numbers need `--no-unrecorded-increments`. Prune reads the manifest and lists the directory of each removed backup and of its sources twice more.

**Limits:** a rollback of the whole volume, or `rsync --delete` onto the original, only deletes the record, as an operator does to release a base. Without creation times, as outside Linux, a copy that reuses both inode numbers passes for the original. So does a copy to the original's S3 URL of a backup without files.

**Rejected:** a second record in the parent directory misses a copy in another root. A recorded path misses a copy that replaces the original, and takes each rename for a copy.
