# The search consumer fell behind an idle index

**Found by** a model testing the search example.

**Symptom.** With commits of 1.5 s, its lag grew by 20 s each minute.

**Cause.** It committed each of the batches that the gateway sent every second, and those queued in the socket.

**Fix.** It requests one batch with `until="now"` after each commit.

**Tests.** `test_search_consumer_requests_each_batch_after_its_commit`.
