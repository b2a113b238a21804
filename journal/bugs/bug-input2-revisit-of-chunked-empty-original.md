# The revisit of a cut fetch erased links if its empty original was chunked

**Found** by a model that tested the fixes of crawl input. The page became live without links.

**Cause.** The test for an empty original used the stored length, which includes the last chunk.

**Fix.** `hasEmptyPayload` leaves the chunk framing out, and the stored framing is dropped.

**Test.** `TestRevisitOfCutFetchWithChunkedOriginalIsIncomplete` in `crawl/revisit`.

**Cost.** A revisit that is itself chunked does not show whether its last chunk arrived, so it is skipped even if its page is really empty.
