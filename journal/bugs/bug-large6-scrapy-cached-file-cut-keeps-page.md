# Scrapy's cache kept a stopped download, so no recrawl deleted its page

**Who found it:** a model testing the fixes of the Scrapy example.

**How it showed:** `/report.pdf` changed from a page to a PDF of 300 KB. A crawl stopped that download, and each later recrawl sent the cached part, which was skipped.

**Cause:** the cache stored incomplete responses like any other.

**Fix:** the pipeline stores none. That also covers a custom storage that loses the flags which mark one.

**Test:** `test_stopped_download_is_not_cached` in `test/clients/test_site_spider.py`.

**Cost:** each crawl repeats such a download.
