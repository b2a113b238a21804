# An old entry of a custom Scrapy cache revived a deleted page

**Who found it:** a model testing the fixes of the Scrapy example.

**How it showed:** a crawl from the cache made a page live again after another crawl had seen its 404.

**Cause:** only Scrapy's own storages set `cache_timestamp`. Without it, the cached response got the present date.

**Fix:** each entry has the time at which it was stored in a header, which is used if the storage reports none.

**Test:** `test_entry_of_custom_storage_has_date_of_its_download` in `test/clients/test_site_spider.py`.

**Cost:** none.
