# A resumed export of the previous release lacked `omits_links`

**Found by** a model testing blocks.

**Symptom.** `export --resume` after the upgrade exited with 0, and 0 of 100 pages that hid links had the mark. Ingesting that export after `unblock` dropped their links.

**Cause.** [The mark](bug-export-replay-after-unblock-drops-links.md) changed the exported lines, but not the version of the export's checkpoint.

**Fix.** That version is 2, so an earlier export starts again.

**Test.** `TestExportCheckpointWithoutVersionIsIgnored` also covers version 1.

**Cost.** An export that the upgrade interrupts starts again.
