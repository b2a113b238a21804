# Scrapy dropped a whole HTTPS page if a reset followed its `close_notify`

**Found** by a model that tested [the fix for resets](bug-clients3-scrapy-commits-page-cut-by-reset.md), which had caused it. At most 1 of 20 pages without a length or chunks was committed.

**Cause.** Twisted answers the alert, the write fails, and it reports a lost connection. The pipeline looked only at that reason.

**Fix.** Once the peer's `close_notify` has arrived, the end is orderly whatever happens to the TCP connection. A TLS error, or an abort by the client, still is not.

**Test.** `test_tls_body_without_length_needs_record_boundary_or_close_notify` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** The pipeline reads two more private attributes of Twisted.
