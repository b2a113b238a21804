# After a fork, the Python client returned the responses of other processes

**Found by** a model testing the Python client.

**Symptom.** In a `multiprocessing.Pool`, `get_count` returned the count of another URL in up to 119 of 400 calls.

**Cause.** The children inherited the parent's idle connection, and all used it.

**Fix.** The connection pool belongs to a process ID.

**Tests.** `test_forked_process_opens_its_own_connection`.
