# Exports are refused after one by v0.4.0

**Who found it:** a model testing backups.

**How it showed:** after v0.4.0 had replaced an export of the new release, every later export into that directory failed.

**Cause:** v0.4.0 leaves the record of the earlier files, and with a record the layout of a file did not count.

**Fix:** a view that differs from the record, and has the layout of an export, shows that the record is outdated. The directory is then treated as one without a record. If only the pages differ they may be a crawl, so the export still fails, and names the record.

**Test:** `TestExportReplacesFilesWithOutdatedRecord`.

**Cost:** one copy of `pages.jsonl`. An edited view that keeps its layout is replaced.
