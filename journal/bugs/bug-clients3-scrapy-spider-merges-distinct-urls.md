# The Scrapy spider never fetched a URL that resembled another

**Found** by a model that tested the crawler recipes. `/p?b=2&a=1` began to redirect to `/p?a=1&b=2`. The redirect was committed and its target never fetched, so the page's links were lost.

**Cause.** Scrapy's request fingerprint sorts and re-encodes the query, and both its duplicate filter and its cache use that. The index keeps such URLs apart.

**Fix.** The spider uses `ExactURLFingerprinter`, which keeps the path and the query as they are requested. The guide lists the setting for other projects.

**Test.** `test_spider_fetches_each_url_that_index_distinguishes` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** Each spelling of a query is fetched. Cache entries of URLs that Scrapy had respelled are downloaded once more.
