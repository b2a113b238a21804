# Scrapy without the Twisted reactor committed a page that a reset had truncated

**Found** by a model that tested the Scrapy pipeline with `TWISTED_REACTOR_ENABLED=False`. Ten pages without a length or chunks ended with a TCP reset, and went from 2,000 links to 500.

**Cause.** [The detection of resets](bug-clients3-scrapy-commits-page-cut-by-reset.md) patches Twisted, and that setting selects a handler that uses aiohttp.

**Fix.** The pipeline refuses to start unless each HTTP or named download handler derives from Twisted's HTTP/1.1 or HTTP/2 handler. Marking the other handlers' bodies without a length as incomplete was rejected: a crawl would skip those pages and still exit with 0.

**Test.** `test_download_handler_that_hides_resets_is_refused` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** Other handlers are refused even if they report resets. A subclass that downloads by other means is accepted, and must report resets itself.
