# An exported tombstone that arrives last misses its erased version

**Who found it:** a model fixing [reverts under blocks](bug-second-revert-under-block-revokes-no-parse.md).

**How it shows:** a new cluster ingests a page's good record, then the revoked one, and then the export with the block's tombstone. The page is deleted. With the tombstone first or second, it is live.

**Cause:** the revoked version has replaced the good one before anything says that it is revoked.

**Attempt:** the tombstone is compared with the stored version, with all of its batch, and in an initial load with all stored candidates. That leaves this order in a plain ingest.

**Open. No fix exists with bounded storage for a page.** The tombstone has only a digest, since a block must erase the content, so the content must come from the cluster. Before the tombstone arrives, any earlier version of any page can be the one that it will name. A fix must therefore keep every version that has ever lost. Keeping the last loser fails once a page has two revoked fetches, and the stores' old versions last only for the retention.

**Test:** `TestErasedVersionReturnsIfExportedTombstoneArrivesLast`, marked as expected to fail.
