# A cut body in Scrapy's HTTP cache replaced its page

**Found** by a model that tested the crawler recipes. The cache's disk was full during one crawl, and the next crawl committed a third of a page. Entries of Scrapy 2.13.3 for cut downloads did the same.

**Cause.** Scrapy writes an entry in place, and reads a partial one as valid. The pipeline dropped `Content-Length` and relied on flags, which such entries lack.

**Fix.** The pipeline wraps the storage's `retrieve_response`. An entry is a miss if its last file is absent or older than its date, or if its body is shorter than its `Content-Length`. Scrapy then downloads the page and repairs the entry. A cached compressed body is sent as stored, so the gateway sees a cut in it.

Keeping `Content-Length` was [tried before](bug-input2-scrapy-cache-skips-short-gzip-body.md), and skips short decompressed bodies. A downloader middleware would see the stored body too, but would protect only projects that add it to their settings.

**Test.** `test_cut_cache_entry_replaces_no_page` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** The pipeline calls the private `_get_request_path` of Scrapy's file storage. A cache whose modification times were set back is downloaded again. A cut download that an old Scrapy cached without a length or compression leaves no trace.
