# The Python client could not send a line above 1 MiB through nginx

**Found by** a model testing the clients.

**Symptom.** One page with 400 KB of Cyrillic HTML failed `ingest_changes` with 413 on every call, and the changes after it were never sent.

**Cause.** A change above the size of a request was sent alone and whole. JSON's escapes had tripled its size.

**Fix.** After a proxy's 413, the client sends the body in parts of 512 KiB, by the protocol of `internal/api/transfer`. A line above the gateway's limit of 56 MiB is shortened to just above it, so that it fits an upload and is rejected alone. Gzip was rejected, since it only moves the limit.

**Tests.** `test_page_above_limit_of_proxy_is_sent_in_parts`, `test_upload_restarts_if_no_gateway_has_its_earlier_parts`, `test_change_above_limit_of_gateway_is_rejected_alone_through_proxy`.

**Cost.** Such a body is sent twice, and its CRC-32C is computed in Python. The rejection of a shortened line reports the shortened length. The Scrapy pipeline has no such uploads, and still requires a proxy that accepts a whole page.
