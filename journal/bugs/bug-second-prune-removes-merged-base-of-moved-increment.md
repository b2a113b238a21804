# Prune removes a merged base whose increment was moved

**Who found it:** a model testing the fixes of backups.

**How it showed:** a merged copy replaced a base, and the increment, in another directory, was renamed. `backup prune` removed the copy.

**Cause:** an inherited record had no increment ID, and counted only while the increment was at the recorded location.

**Fix:** the record keeps the ID and the directory name of the source. A copy with that name stays if the increment is not at the recorded location.

**Test:** `TestPruneKeepsMergedBaseOfMovedIncrement`.

**Cost:** a copy with its source's name in another directory also stays once the increment is gone, until the operator deletes the file that `prune` names. The names are compared as given, so a merge that reads its source through a symbolic link with another name, or as `.`, is not covered.

A [later fix](bug-prune-removes-base-of-unrecorded-increment.md) replaced the inherited records.
