# The Python client got 413 through nginx

**Found by** a model testing the clients.

**Symptom.** 400 pages, or 1,000 URLs of 1.1 KB, failed on every attempt. Ninety `data:` URLs of 100 KB failed a whole lookup without a proxy.

**Cause.** Requests were divided by count, or not at all.

**Fix.** Both are divided at 512 KiB. A URL over 64 KiB is shortened, and so fails alone.

**Tests.** `test_lookup_of_long_urls_is_sent_in_small_requests`, `test_large_ingest_is_sent_in_small_requests_without_a_deadline`.
