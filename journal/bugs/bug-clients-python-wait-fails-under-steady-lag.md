# wait_until_indexed never succeeded under a lag of over 30 s

**Found by** a model testing the Python client.

**Symptom.** It raised `timeout` although its changes had been visible for 110 s.

**Cause.** Each attempt waited for a new timestamp. A 409 for an unavailable shard was not retried.

**Fix.** The client takes one token first. It retries `blocked` unless a row is quarantined. A missing CA file, which was retried as `unreachable`, now fails at construction.

**Tests.** `test_each_attempt_of_wait_has_the_same_token`, `test_missing_ca_file_is_reported_immediately`.
