# A block ends the protection of a reverted page from `expire`

**Who found it:** a model testing the fixes of `revert`. A model testing feeds found it as `feeds-block-of-link-target-expires-reverted-page` and `feeds-restore-expires-reverted-page`.

**How it shows:** a future-dated fetch is reverted, and a correct fetch [loses](bug-reverted-future-fetch-hides-correct-fetches.md). After the revoked time, the target of one of the page's links is blocked. `expire` then deletes the page.

**Cause:** `mayHideFetch` takes the cell's commit timestamp as the time of the revert, and hiding a link rewrites the cell. So does a restore, and by the code so do `unblock` and the ingest of an export.

**Open,** as `block-ends-protection-from-expire`. No fix was attempted. Ignoring the commit timestamp would let every reverted crawl postpone expiry, which `TestExpiryKeepsPageWhoseRevocationHidesFetches` forbids. Storing the time of the revert changes the format.

**Tests:** `TestExpiryKeepsRevertedPageAfterBlockOfItsLink` and `TestExpiryKeepsRevertedPageAfterRestore`, which are marked as expected to fail.
