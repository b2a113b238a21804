# The revisit of a cut fetch erased links if its empty original was chunked

**Found** by a model that tested the fixes of crawl input. The page became live without links.

**Cause.** The test for an empty original used the stored length, which includes the last chunk.

**Fix.** `hasEmptyPayload` leaves the chunk framing out, and the stored framing is dropped.

**Test.** `TestRevisitOfCutFetchWithChunkedOriginalIsIncomplete` in `crawl/revisit`.

**Cost.** None.

**Not covered.** A revisit that is itself chunked states no length, so it cannot be told from that of an empty page, and counts as one.
