# The Scrapy pipeline trusted cache entries of crawls without it

**Found** by the model that wrote [the fix for a shared cache](bug-scrapy-shared-cache-commits-cut-body.md), as a limit of it. In a test, a page of 100 links was committed with 13.

**Cause.** An entry without a digest had only modification times as evidence. If one crawl truncates the body and is killed while another writes the last file, the times are those of a whole entry.

**Fix.** An entry without the pipeline's digest is a miss, in the DBM storage too. The digest also covers the URL. The comparison of file versions around a read is removed.

Accepting an entry whose body has its `Content-Length` would keep most existing entries. But two writers overwrite one file from its start, so a body of that length can be a mixture of two responses.

**Test.** `test_cut_cache_entry_replaces_no_page` and `test_only_entry_with_digest_is_cache_hit` in `test/clients/test_scrapy_pipeline.py`. The second replaces a test that expected a hit.

**Cost.** The entries of an existing cache are downloaded once more. With `HTTPCACHE_IGNORE_MISSING`, Scrapy ignores their requests instead. A storage that is not Scrapy's own gets no digest, and is responsible for its own atomic writes.
