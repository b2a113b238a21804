# A revert makes the omitted links of a reloaded page permanent

**Who found it:** a model testing page versions.

**How it showed:** a page was ingested with `omits_links`, and a later fetch of it was reverted. Its complete record then had no effect.

**Cause:** an export had the digest of the complete record only for a page that was reverted already.

**Fix:** from cluster version 8, every exported page with hidden links has the digest. Earlier exports lack it.

**Cost:** a read of such a page encodes and hashes it once more.

**Test:** `TestCompleteRecordReplacesExportedPageAfterItsRevert`.
