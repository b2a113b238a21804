# The revisit of a fetch without a body erased a page's links

**Found** by a model that tested the fixes of crawl input. A fetch broke off after its header, and was deduplicated against an empty response. It became a live page without links.

**Cause.** The resolved record took its length from the original.

**Fix.** With an empty original, the revisit's own `Content-Length` and `Content-Encoding` count. Applying the length to every original failed `TestRevisitsResolveInEitherOrder`, which accepts a revisit whose length differs.

**Test.** `TestRevisitOfCutFetchIsIncomplete`.

**Cost.** None measured.
