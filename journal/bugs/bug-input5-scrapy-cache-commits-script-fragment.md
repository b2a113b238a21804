# Scrapy's cache returned the response to a script request as the page

**Found** by a model that tested the Scrapy pipeline. One crawl requested a URL with `X-Requested-With`, and a later one with the same HTTP cache requested its page, which went from 30 links to 2.

**Cause.** Neither the cache key nor the entry covered the request headers by which the gateway recognizes a fragment.

**Fix.** `ExactURLFingerprinter` includes those headers. An entry also stores a hash of them in a response header, and is a miss for a request with other values. Unlike the entry's digest, that works with any storage and fingerprinter.

**Test.** `test_entry_of_script_request_is_cache_miss_for_page_request` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** Requests for one URL that differ in those headers are no longer duplicates. A custom storage needed [a second fix](bug-scrapy-custom-cache-returns-fragment.md).
