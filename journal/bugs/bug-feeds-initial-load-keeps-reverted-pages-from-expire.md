# After an initial load, `expire` skips reverted pages

**Who found it:** a model testing feeds.

**How it shows:** a crawl of an hour ago was reverted, and the export loaded with `--initial-load`. The original cluster expired all 20 pages, and the loaded one none.

**Cause:** `mayHideFetch`, from [an earlier fix](bug-reverted-future-fetch-hides-correct-fetches.md), takes the commit timestamp of a cell as the time of the revert. That of an imported cell precedes 1987, so each revocation counts as future-dated.

**Open,** as `initial-load-keeps-reverted-pages-from-expire`. No fix was attempted. Using the time of the load would [delete pages](bug-gating-block-ends-protection-from-expire.md) whose correct fetch lost. Storing the time of the revert changes the format.

**Test:** `TestExpiryDeletesRevertedPageAfterInitialLoad`, which is marked as expected to fail.
