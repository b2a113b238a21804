# A revert revokes an unchanged page that v0.4.0 blocked

**Who found it:** a model testing page versions.

**How it showed:** after `unblock`, the page stayed deleted: always after a rollback, and otherwise if its HTML now gave other links.

**Cause:** a tombstone without a digest never equalled the target, so the revert revoked the page's own fetch.

**Fix:** such a tombstone is unchanged if it has the fetch time and revision of the target, as in v0.4.0.

**Cost:** if it has erased a bad parse with both of those, that parse is not revoked. Nothing stored tells the two cases apart, and this one is rarer.

**Test:** `TestRevertKeepsUnchangedPageThatWasBlockedBeforeFinalize`.
