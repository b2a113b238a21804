# `revert` accepts an unrelated backup after an initial load

**Who found it:** a model testing the views.

**How it showed:** a revert to a staging backup removed every page of production.

**Cause:** every index ID below the start of the history counted as an ancestor.

**Fix:** gateways record each ID in the metadata table, which backups and recoveries keep. Only those IDs are accepted, and the first ID of an index that was never restored.

**Test:** `TestRevertRefusesBackupOfUnrelatedIndexAfterRestore`.

**Cost:** v0.4.0 recorded no IDs, so a cluster that restored its backup needs `--accept-other-index` to revert to it.
