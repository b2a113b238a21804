# A running prune removes the copy that has replaced its source

**Who found it:** a model testing the operator's tools.

**How it showed:** the merged copy took the place of its source between the plan and the removal, and no backup was left.

**Cause:** prune recognized the directory by the ID that both share.

**Fix:** prune [keeps all copies of a kept backup](bug-operator-prune-removes-backup-seen-at-two-paths.md).

**Test:** `TestRunningPruneKeepsMergedCopyThatReplacesItsSource`.

**Cost:** that of the linked fix.
