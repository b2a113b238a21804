# A Scrapy crawl dropped pages while its HTTP cache was full

**How it showed:** the disk of the cache filled up. The crawl exited with 0, and 71 of 601 pages were indexed.

**Cause:** the cache middleware lets an exception of its storage replace the response. Scrapy logs a failed download, and neither the page nor its links reach the spider.

**Fix:** the pipeline logs and counts the exception, and passes the response on. A cache can be recomputed, so the crawl need not fail. The partial entry does not match its digest, and is a miss.

**Test:** `test_cache_on_full_disk_loses_no_page`, which limits the file size of the process. Before the fix both of its pages were absent.
