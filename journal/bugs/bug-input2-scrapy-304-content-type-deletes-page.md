# A 304 with a default Content-Type deleted a page in Scrapy's cache

**Found** by a model that tested the fixes of crawl input.

**Cause.** Scrapy copies the fields of a 304 to the cached response, which then looked like a text document.

**Fix.** The pipeline removes `Content-Type` and `Content-Encoding` from such a 304 before the cache sees it.

**Test.** `test_cached_response_is_committed_as_downloaded` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** None. An entry that the cache has already altered stays wrong until the cache is deleted.
