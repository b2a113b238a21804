# The copy of a merged copy is never pruned

**Who found it:** a model testing backups.

**How it showed:** a chain was merged, and the result merged into an archive. After prune had removed the first two, the archived copy stayed `keep_unrecorded`.

**Cause:** a copy that was removed before its source released none of its own copies, and their locations were deleted with it.

**Fix:** those copies get its source as theirs.

**Test:** `TestPruneReleasesCopyOfMergedCopyInAnyOrder`.

**Cost:** two small writes for each such copy.
