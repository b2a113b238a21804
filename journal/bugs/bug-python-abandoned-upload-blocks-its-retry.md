# An abandoned upload in parts blocked its own retry for 60 s

**Found by** a model testing the clients, with a page of 34 MiB and two broken connections.

**Symptom.** After the first break, each attempt got 429 for 60 s. That used up the Python client's retry timeout, and the second break failed the call. `cutwater ingest` had the same delay: 63 s and 34 responses with status 429.

**Cause.** Each attempt has a new upload ID. The abandoned upload kept its reservation of the gateway's 64 MiB until it expired.

**Fix.** An upload ID may start with a sender ID and a dot. A sender has one upload at a time, so the gateway discards its earlier upload when the next one starts. In Python a sender is one call. The Go transport cannot see which request is a retry, so it reuses the sender IDs of ended uploads, in the order of a queue. The same case now takes 2 s in Go and 13 s in Python, without a 429 in Go.

**Rejected on inspection.**

- One upload ID for all attempts. Two gateways could then each hold a prefix and accept alternate parts, which fails the attempt as damaged.
- Repeating a part after a broken connection. That covers only outages that are shorter than the repetitions.

**Tests.** `TestRetryReplacesAbandonedUpload` and `test_abandoned_upload_does_not_block_its_retry` fail without the fix. `TestUploadDoesNotReplaceConcurrentOneOfSameTransport` covers the new risk.

**Compatibility.** An earlier gateway treats the ID as opaque, and the IDs of earlier clients have no dot. Either keeps the delay. The upload of a killed process, or one on another gateway than the retry's, still expires after 60 s.
