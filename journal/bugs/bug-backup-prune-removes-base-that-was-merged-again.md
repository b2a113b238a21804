# Prune removes a base that was merged again

**Who found it:** a model testing backups.

**How it showed:** a merged base was deleted and merged again. Prune then removed it and its source, although an increment in another directory needed it.

**Cause:** the only record of the increment was in the deleted directory.

**Fix:** an increment also writes its record into the sources of its base. Prune reads the records of all copies in the root, and of the sources. A record does not keep a copy if the increment refers to another that has the record too, and is [verified](bug-backup-prune-keeps-only-damaged-copy-of-base.md).

**Failed attempts:** when a source was pruned, a second merged copy without the record at first stayed `keep_unrecorded` for good. It now gets the copy with the record as its source.

**Test:** `TestPruneKeepsIntactCopyOfNeededBase`.

**Cost:** one more file in each source. A source that is read-only or was moved gets none.
