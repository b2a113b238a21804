# A paused Scrapy job lost the requests that it could not serialize

**How it showed:** a job was paused while a request with a lambda was pending. Scrapy exited with 0, without that page.

**Cause:** Scrapy queues such a request in memory, and discards that queue at a pause. The request is already in the duplicate filter of `JOBDIR`, so a resumed job never fetches it.

**Fix:** a job that closes with requests in memory logs their number, exits with 1 and keeps [its marker](bug-clients4-scrapy-resumed-job-omits-failed-pages.md). Failing at the first such request was rejected, since a job that is never paused loses none. Removing it from the duplicate filter would not help, since the page that links to it is not fetched again.

**Test:** `test_job_that_is_paused_with_unserializable_request_fails_and_is_not_resumed`.
