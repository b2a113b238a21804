# A custom cache storage of Scrapy returned a script's fragment as the page

**Who found it:** the model that wrote [the fix for the built-in storages](bug-input5-scrapy-cache-commits-script-fragment.md), as a limit of it.

**How it showed:** a crawl without the pipeline requested a URL with `X-Requested-With`. A later crawl with the pipeline and the same custom storage did not download the page, and committed the cached response.

**Cause:** only the entry of a script's request had the header `Cutwater-Request-Variant`, so its absence meant both "a page's request" and "stored by another program". The built-in storages tell those apart by a digest, which a custom storage does not get.

**Fix:** every stored entry has the header. In a storage without digests, an entry that lacks it is a miss.

**Test:** `test_unmarked_entry_of_custom_storage_is_cache_miss` in `test/clients/test_scrapy_pipeline.py`.

**Cost:** the pages in an existing cache with a custom storage are downloaded once more.
