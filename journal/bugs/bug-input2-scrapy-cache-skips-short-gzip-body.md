# A short compressed response from Scrapy's cache was skipped

**Found** by a model that tested the fixes of crawl input. It was an `incomplete_fetch`. No release had this bug.

**Cause.** The pipeline sent the decompressed body with the `Content-Length` of the longer compressed one.

**Fix.** It always drops `Content-Length`. Scrapy's cache stores the flags that mark a cut body.

**Test.** `test_cached_response_is_committed_as_downloaded` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** None.
