# After unblock, ingest --checkpoint omitted the blocked pages

**Found by** a model following leads in the loader.

**Symptom.** The rerun reported `complete`, and the index had 10 of 20 pages.

**Cause.** Records that were skipped as blocked counted as settled for good.

**Fix.** An entry records whether its requests skipped a blocked page, and the block list's version from before the run. Such a file is read again once that version has changed, or if it is unknown. Reading it again at every run would have made checkpoints useless with thousands of blocks.

**Tests.** `TestFileWithBlockedPagesIsReadAgainAfterBlockListChanges`.

**Cost.** One request at the start, to the new `GET /v1/blocks/version`.
