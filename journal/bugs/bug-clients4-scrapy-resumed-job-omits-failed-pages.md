# A resumed Scrapy job omitted the pages that had failed

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** after a gateway outage of over 5 minutes, a second run with the same `JOBDIR` exited with 0, and the index had 41 or 46 of 300 pages.

**Cause:** a request leaves Scrapy's queue, and enters its duplicate filter, before its item is committed. A kill loses pages in the same way.

**Fix:** the pipeline keeps a file in `JOBDIR` until a run ends without such a failure, and refuses to start if it exists. Storing the failed records would not cover a kill.

**Test:** `test_job_is_resumed_only_after_clean_end` in `test/clients/test_site_spider.py`.

**Cost:** such a job starts again from its first page.
