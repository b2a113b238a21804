# Scrapy committed the response for `/m` as the page `/m;`

**Found** from a lead of a model that tested the Scrapy spider: it did not fetch links to `/e?` and `/m;`, which the index keeps apart from `/e` and `/m`.

**Cause.** Twisted splits a URL and joins it again, which omits an empty `;` or `?` component. The response keeps the URL of Scrapy's request. For the start URL `/m;`, the content of `/m` thus replaced the page `/m;`.

**Fix.** The pipeline drops an item with such a URL, and counts it as rejected.

Scrapy still cannot fetch these URLs. Its link extractor removes both components, `Request` removes the `?`, and Twisted removes both again. Replacing all three was not attempted.

**Test.** `test_response_is_not_committed_under_url_that_was_not_requested` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** The item is also dropped with a download handler that requests the exact URL.
