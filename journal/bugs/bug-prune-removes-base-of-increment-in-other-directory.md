# Prune removes a base whose increments are in another directory

**Who found it:** a model reading the documented limits.

**How it showed:** the manual warned of it. The increment could no longer be restored.

**Cause:** only an increment knew of its base.

**Fix:** each increment writes `NEEDED-BY-HASH`, with its location, into its base. Prune keeps a base while that location has such an increment, or is outside the root and has no backup: it may be on a disk that is not mounted. Prune also follows references out of its root, so it can count and remove those increments, and then deletes their records.

**Test:** `TestPruneKeepsBasesOfIncrementsInOtherDirectories`.

**Cost:** after an outside increment is deleted by other means, its base stays until the operator deletes the record that prune names.

Increments of v0.4.0 have no record, nor have those of a base that the command may not write to. Nothing in the base can reveal them. Refusing a read-only base would have broken documented use, so the command says so and continues.

That case was [fixed later](bug-prune-removes-base-of-unrecorded-increment.md).
