# Prune removes a merged copy that has replaced the base of an increment

**Who found it:** a model that read the fixes of backups.

**How it showed:** only in the test: the copy took the name of its source, and the increment was outside the pruned directory.

**Cause:** `merge` did not copy the records of increments.

**Fix:** the copy inherits them. Such a record counts only while the increment refers to the location of the copy, so a copy beside its source is still removed.

**Test:** `TestPruneKeepsMergedCopyOnceItReplacesBase`.

**Cost:** none. An increment that begins between the merge and the replacement loses its record with the source.
