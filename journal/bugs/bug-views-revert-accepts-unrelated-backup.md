# `revert` accepts an unrelated backup after an initial load

**Who found it:** a model testing the views.

**How it showed:** a revert to a staging backup removed every page of production.

**Cause:** every index ID below the start of the history counted as an ancestor.

**Fix:** gateways record each ID in the metadata table, which backups and recoveries keep. Only those IDs are accepted, and the first ID of an index that was never restored.

**Test:** `TestRevertRefusesBackupOfUnrelatedIndexAfterRestore`.

**Cost:** v0.4.0 recorded no IDs, so a cluster that restored its backup needs `--accept-other-index` to revert to it.

**A later report:** a model testing backups saw that refusal for an index's own backups, after `up --accept-data-loss` on an unfinalized copy. Of eight runs on processes, it repeated in one: v0.4.0 had filled the index by `--initial-load`, and no current gateway had run before the copy. It did not if one had, or if v0.4.0 had created or restored the index. Such a copy has no record of its ID, and the new history replaces that ID before a gateway can record it. The verdict is that this is the same cost: the refusal changes nothing, and names `--accept-other-index`.
