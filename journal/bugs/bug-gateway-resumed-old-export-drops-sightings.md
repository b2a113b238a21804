# A resumed export of the previous release lacks `last_seen_at`

**Who found it:** a model testing the gateway's fixes.

**How it showed:** `export --resume` after the upgrade exited with 0, and 0 of 100 pages had their sighting.

**Cause:** the checkpoint had no version, so segments with [that defect](bug-views-export-drops-sightings.md) were published.

**Fix:** the checkpoint has a version, and an export with another starts again.

**Test:** `TestExportCheckpointWithoutVersionIsIgnored`.

**Cost:** an export that the upgrade interrupts starts again.
