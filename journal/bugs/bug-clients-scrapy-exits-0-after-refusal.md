# Scrapy exited with 0 although its pages were refused

**Found** by a model testing the clients.

**Cause.** The pipeline only asked for a close, which does nothing once the spider is closing.

**Fix.** It also sets the statistics that decide the exit code when the spider has closed.

**Test.** `test_refusal_fails_spider_that_is_already_closing`.

**Cost.** None.
