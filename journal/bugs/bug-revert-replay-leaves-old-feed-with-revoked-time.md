# A replay leaves a revoked last-seen time in the feed of v0.4.0

**Who found it:** a model testing [the revocation of not-modified records](bug-old-program-misreads-last-seen-time.md). It is a regression of that fix.

**How it showed:** revoked records of pages without an earlier one were replayed through a new gateway. The consumer of a v0.4.0 feed kept the revoked `last_seen_at` for 8 to 56% of the pages.

**Cause:** the conditional write stores the revoked time in column `t`, where a batch of that feed can read it. The transaction that lowers the time again did not rewrite the indexed version, and the feed of v0.4.0 otherwise omits a page without a `last_seen_at`.

**Fix:** both writers that lower column `t` call `trackLoweredTime`, so both rewrite the indexed version.

**Cost:** each replay of such a record gives every feed one `page` event with unchanged content, and runs page observers once more. No view changes.

**Test:** `TestRemovalOfReplayedRecordRewritesIndexedVersion` failed without the fix. The tester's script passes.
