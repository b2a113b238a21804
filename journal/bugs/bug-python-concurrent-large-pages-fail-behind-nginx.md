# Behind nginx, concurrent Python calls with large pages fail with 429 (open)

**Found by** a model testing [the fix of the same failure after an outage](bug-input-python-outage-fails-concurrent-large-pages.md).

**Symptom.** 16 threads each ingested a page of 16 MiB through an nginx with default limits, without a fault. 10 calls failed with 429 after about 110 s. Without nginx all succeeded in 3 s. Nothing confirmed is lost.

**Cause.** A gateway holds 64 MiB of parts. After each 429, `Transport._send_parts` computes the CRC-32C of the whole body again in pure Python. That holds the GIL, and delays the admitted uploads until the retry timeout of the others ends.

**Fix to try.** Compute the checksum once in each call of `fetch_json`. A copy of the client with a cached checksum committed all 16 pages in 41 s, in one run. More threads could still exceed the timeout, so also limit a client's concurrent uploads to the gateway's capacity.

**Test.** `test_checksum_is_computed_once_for_all_attempts`, marked as expected to fail. It checks the cause, since the failure itself depends on the speed of the CPU.
