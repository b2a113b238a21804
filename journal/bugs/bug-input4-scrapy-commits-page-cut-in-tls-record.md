# Scrapy committed a page whose connection ended inside a TLS record

**Found** by a model that tested [the fix for resets](bug-clients3-scrapy-commits-page-cut-by-reset.md). Twenty HTTPS pages without a length or chunks went from 4,000 links to 1,360.

**Cause.** The pipeline counted each FIN without a `close_notify` as an orderly end, although a partial record shows a cut.

**Fix.** It follows the record headers in the received bytes, and a FIN is orderly only at a record boundary. Requiring a `close_notify` would lose the pages of all servers that send none.

**Test.** `test_tls_body_without_length_needs_record_boundary_or_close_notify` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** One more patched method of Twisted, and a copy of the incomplete record of each connection. A body that a FIN cuts between two records still has the bytes of a whole one.
