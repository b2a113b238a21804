# The Python client never completed an upload of over 10 s

**Found by** a model testing the Python client.

**Symptom.** Each attempt at 20 MB over 10 Mbit/s ended after 10 s. A body over 1 MiB also got 413 from nginx.

**Cause.** The connect timeout applied to one write of the whole body, and the gateway's timeout counted the upload.

**Fix.** Changes go in requests of 512 KiB, each written in parts of 16 KiB, without a server timeout. The tokens of the earlier requests are checked at the end, and all changes are sent again if one is rejected.

**Tests.** `test_large_ingest_is_sent_in_small_requests_without_a_deadline`.

**Cost.** One more request for each 512 KiB.
