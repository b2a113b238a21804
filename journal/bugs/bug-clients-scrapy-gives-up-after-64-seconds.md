# The Scrapy pipeline gave up after 64 s of 5 minutes

**Found** by a model testing the clients.

**Cause.** It counted 64 attempts, and `Retry-After: 1` replaced their backoff.

**Fix.** It retries until a deadline, so the duration of an attempt does not matter either. Once an item has failed, the others stop retrying.

**Test.** `test_retries_last_five_minutes_despite_retry_after`.

**Cost.** None.
