# After an initial load, `expire` skips reverted pages

**Who found it:** a model testing feeds.

**How it shows:** a crawl of an hour ago was reverted, and the export loaded with `--initial-load`. The original cluster expired all 20 pages, and the loaded one none.

**Cause:** `mayHideFetch`, from [an earlier fix](bug-reverted-future-fetch-hides-correct-fetches.md), took the commit timestamp of a cell as the time of the revert. That of an imported cell precedes 1987, so each revocation counted as future-dated.

**Fix:** the revert [marks a future-dated revocation](bug-gating-block-ends-protection-from-expire.md), and exports carry the mark. For an unmarked one in an imported cell, `expire` uses the start of the cluster's history, so an initial load and a plain ingest give the same result.

**Tests:** `TestExpiryDeletesRevertedPageAfterInitialLoad`, which failed without the fix, and `TestExpiryKeepsPageThatWasRevertedBeforeFinalize`.
