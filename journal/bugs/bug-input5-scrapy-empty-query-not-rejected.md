# The start URL `/e?` was omitted without the documented rejection

**Found** by a model that recrawled `/e?` with the example spider: the page kept its old links, and the statistics had one commit and no rejection.

**Cause.** `scrapy.Request` removes the `?`, so the pipeline saw `/e`.

**Fix.** The spider logs and counts such a start URL, and the manual says what is counted. `verbatim_url` was rejected: `/e?` has the fingerprint of `/e`, so the dropped item would have suppressed the fetch of `/e`. Scrapy [still cannot fetch the URL](bug-scrapy-commits-response-under-unrequested-url.md).

**Test.** `test_start_url_with_empty_component_is_counted_as_rejected` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** None.
