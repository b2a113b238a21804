# A removed block prevents a restore

**Who found it:** a model testing the operator's tools.

**How it showed:** after `block` and `unblock`, an empty cluster refused `restore` as not empty.

**Cause:** that of [the initial load](bug-lead-removed-block-prevents-initial-load.md).

**Fix:** the same. The backup's cells replace the remaining ones, and the others fence versions that precede the restore.

**Test:** `TestOnlyAnExistingBlockPreventsAnImport`, which also blocks a URL afterwards.

**Cost:** none.
