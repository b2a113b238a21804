# Prune removes the base of an increment that was moved

**Who found it:** a model testing the fixes of backups.

**How it showed:** an increment was moved out of the pruned directory, or another took its name. Prune then removed its base without a warning.

**Cause:** a record in the base counted as obsolete if its location had no such increment. Two increments at one location also shared one record.

**Fix:** a complete increment has a record with its ID, which only a prune that removes this increment deletes. The record of a running increment still lapses, since a resumed one checks its base again.

**Test:** `TestPruneKeepsBaseOfMovedIncrement`, `TestPruneRemovesBaseOfDeletedUnfinishedIncrement`.

**Cost:** one more write and deletion in the base. The base of an increment that was deleted by hand stays until the file that prune names is deleted. The same holds after a kill between the record and the completion, if the increment then starts over.
