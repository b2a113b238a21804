# A lookup without a valid URL returned an old snapshot

**Found by** a model testing the Python client.

**Symptom.** `look_up_urls` continued at the snapshot of its first 1,000 URLs, which were all invalid, and returned counts from 15 s earlier.

**Cause.** A view that reads no shard returned its lower bound.

**Fix.** Such a view returns a new timestamp.

**Tests.** `TestViewWithoutReadsReturnsRecentSnapshot`.
