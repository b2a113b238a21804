# The 404 for `/x/%2e%2e/about` deleted the page `/about`

**Who found it:** a model testing the wget recipe.

**How it showed:** one link, or another site's redirect, made wget request that path. The server answered 404, and `/about` lost its links with exit code 0.

**Cause:** wget sends an escaped dot segment as it is, and normalization resolves it. So the response was stored under a path that was not requested. A backslash, which becomes a slash, has the same effect.

**Fix:** a WARC or WAT response whose path has either is skipped as `ambiguous_url`. Unescaped dot segments, which RFC 3986 has servers resolve, and a host's final dot, which the index documents as insignificant, are still normalized.

**Test:** `TestRecordFields` in `crawl/warc`.

**Cost:** a page that a crawl has fetched only under such a path is not indexed.
