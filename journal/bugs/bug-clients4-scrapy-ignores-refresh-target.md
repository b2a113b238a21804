# The example spider did not follow a refresh

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** the crawl of a site whose home page had a `meta` refresh committed that redirect alone, and exited with 0.

**Cause:** the recipe turns Scrapy's two redirect middlewares off, and the spider replaced only the one for `Location`.

**Fix:** the spider also follows the `meta` refresh and each `Refresh` header. An invalid target is ignored, and does not end the list of the page's links.

**Test:** `test_refresh_target_is_crawled` in `test/clients/test_site_spider.py`.

**Cost:** none.
