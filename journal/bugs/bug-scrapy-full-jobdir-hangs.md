# A Scrapy crawl never ended once its JOBDIR was full

**How it showed:** with writes to `JOBDIR` failing, a crawl of 201 pages was still running after 120 s.

**Cause:** [the earlier fix](bug-backfill7-scrapy-full-jobdir-resumes-without-pages.md) only recorded a failure of the scheduler, and waited for the crawl to end. Scrapy closes a spider once its queue is empty, which the damaged queue never was.

**Fix:** the first exception of the scheduler closes the spider with `cutwater_failed`.

**Test:** `test_job_on_full_disk_exits_with_failure`, which limits the file size of the process.
