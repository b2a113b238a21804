# Two Scrapy crawls that shared a cache sent a half-written body

**Found** as a lead by a model that tested [the fix for cut cache entries](bug-clients2-scrapy-cache-commits-cut-body.md). One crawl kept reading a page of 2.4 MB without a `Content-Length` from the cache, and another kept storing it. In 20 s, 10 of 221 records had a cut body, and 3 of 96 if the writer did not use the pipeline.

**Cause.** Scrapy writes an entry in place and takes no lock. The pipeline looked at the time of the last file only after the read, when the writer could have finished, and with a tolerance of 2 s.

**Fix.** The pipeline writes a digest of the response before Scrapy writes the entry, and compares it after each read. An entry without a digest is a miss if any of its files changed during the read, or if its body is newer than its last file. The same runs then had 0 of 159 and 0 of 105 cut bodies.

A lock would not bind a crawl without the pipeline. Making every entry without a digest a miss would discard existing caches.

**Test.** `test_entry_that_another_crawl_writes_replaces_no_page` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** One more file for each entry, and a hash of each stored or retrieved response. An entry that a crawl without the pipeline has replaced is downloaded again. An entry that only such crawls had written had just its modification times as evidence, so two of them that wrote it at once could still leave a cut body that looked whole. [A later fix](bug-scrapy-cache-entry-without-digest.md) makes such entries misses.
