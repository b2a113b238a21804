# A Scrapy job that was paused on a full disk resumed without its pages

**Who found it:** a model testing the fixes of the Scrapy example.

**How it showed:** the disk of `JOBDIR` filled up, and one SIGINT paused the crawl. Both runs exited with 0, and 1,084 of 1,201 pages were missing.

**Cause:** Scrapy only logs that it could not save its queue, whose requests are already in the duplicate filter. The pipeline took that for a clean end.

**Fix:** an exception of the scheduler fails the crawl, and keeps [the job's marker](bug-clients4-scrapy-resumed-job-omits-failed-pages.md).

**Test:** `test_job_whose_queue_is_not_saved_fails_and_is_not_resumed` in `test/clients/test_site_spider.py`.

**Cost:** none.
