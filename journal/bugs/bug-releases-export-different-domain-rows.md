# During a rolling upgrade, two releases exported different `domains` rows of one snapshot

**Who found it:** a model running the history checker's `rolling_upgrade`.

**How it showed:** `export_partitions` failed in one run, with 53,683 against 53,377 bytes of `domains.jsonl`. The rows of that run could not be compared. Separately, the releases differed at 50 of 150 snapshots.

**Cause:** [an earlier fix](bug-views-export-and-feed-lose-referring-domains.md) added the domains that have only `referring_domains`, at every cluster version. v0.4.0 omits them.

**Fix:** the scan yields those domains only if its snapshot has `ReferrerPartitionKey`. It reads that cell itself, since it already reads the ranking phase from the same table.

**Cost:** one read per scanned range. For a snapshot from before `upgrade finalize`, the earlier bug remains as in v0.4.0, so the changelog says to start a copy from a later export.

**Test:** `TestExportOfVersion7SnapshotOmitsDomainsWithoutCounters` failed without the fix.
