# Scrapy's HTTP cache made the pipeline commit an error page

**Found** by a model that tested the fixes of crawl input. After a 503, Scrapy fell back to its cached 200, and the page got the links of the error page.

**Cause.** The pipeline kept the downloaded compressed body by request, and joined it with whatever response arrived. A cached response also had the present time, so an old copy could replace a later crawl.

**Fix.** A cached response is sent with its own body, and with the date of its download unless a 304 has confirmed it.

**Test.** `test_cached_response_replaces_no_page` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** A cache hit no longer protects a page from `expire`.

**Not covered.** The pipeline gets a cached body only after Scrapy has decompressed it, so it cannot see that one was cut. We did not reproduce that case.
