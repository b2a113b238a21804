# An export deletes a crawl beside an export of v0.4.0

**Who found it:** a model fixing [the general case](bug-guards-export-deletes-crawl-input.md).

**How it showed:** a `pages.jsonl` without HTML was deleted if a view of v0.4.0 was beside it.

**Cause:** v0.4.0 recorded no files, and exported pages are in the input format, so no content proves their origin.

**Fix:** an export never destroys an unrecorded `pages.jsonl`. If it selects the pages, it first copies that file to a hidden name, and says so. Otherwise it fails.

**Test:** `TestExportKeepsCrawlInputBesideUnrecordedExport`.

**Cost:** one copy of the pages in each directory of v0.4.0, until the operator deletes it.

**Rejected:** always refusing, which would stop every scheduled export at the upgrade.
