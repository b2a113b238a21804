# After revert, block and unblock, an export does not restore a page with hidden links

**Who found it:** a model testing the fixes of reverts.

**How it showed:** `ingest` of the exported record, which has `omits_links`, succeeded, and the page stayed deleted.

**Cause:** the digest of the erased version covers its hidden links, which an export omits.

**Fix:** the cell also has the digest of the exported form, and either matches.

**Test:** `TestExportWithHiddenLinksRestoresRevertedPageAfterUnblock`.

**Cost:** 32 more bytes for such a page. By the code, a record with other links still does not match: an export from a time when other links were hidden, or HTML that a later release extracts differently.
