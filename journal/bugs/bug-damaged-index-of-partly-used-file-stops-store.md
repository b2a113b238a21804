# A damaged index of a partly used file stopped the store

**Who found it:** the model that wrote [the repair from partial copies](bug-files-repair-ignores-partial-copies.md), as a limit of that fix.

**How it showed:** after a split and moves, a store with a damaged file index did not start.

**Cause:** no peer had the file's unused sections, so the offsets of the others were unknown.

**Fix:** the store [replaces the replicas](bug-damaged-file-without-copy-stops-store.md) that use the file. That has the same conditions and cost.

**Test:** `TestStoreStartsWithDamagedIndexOfFileWithUnusedSections`.
