# A Scrapy recrawl skipped long URLs

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** a page with a URL of 2,500 bytes was not requested by the documented recrawl, and `expire` then deleted it.

**Cause:** Scrapy's default `URLLENGTH_LIMIT` is 2,083 bytes, and the index accepts 4,096.

**Fix:** the spider and the documented settings have the index's limit. The first version had none, which [added a bug](bug-observers6-scrapy-crawl-never-ends-on-growing-url.md).

**Test:** `test_long_url_is_crawled` in `test/clients/test_site_spider.py`.

**Cost:** none.
