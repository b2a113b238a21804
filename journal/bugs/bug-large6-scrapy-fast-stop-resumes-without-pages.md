# A Scrapy job that two signals had stopped resumed without its pages

**Who found it:** a model testing the fixes of the Scrapy example.

**How it showed:** after Ctrl-C twice, the same command exited with 0, and 24 of 25 pages were missing.

**Cause:** the second signal drops the downloader's requests, which are already in the duplicate filter, but still closes the spider. [The first fix](bug-clients4-scrapy-resumed-job-omits-failed-pages.md) took that for a clean end.

**Fix:** the marker in `JOBDIR` stays after a fast stop. Scrapy has that state only in a private attribute; if a later release lacks it, the marker stays too.

**Test:** `test_job_is_not_resumed_after_fast_stop` in `test/clients/test_site_spider.py`.

**Cost:** none.
