# A read token can exhaust a gateway's limits

**Who found it:** a model reading the documented limits.

**How it showed:** 1,024 waits of a `read` token gave an administrator 429. Its exports could likewise take all 40 streams, and all memory for large reads.

**Cause:** each limit belonged to a route, and counted no token.

**Fix:** a token below `admin` may hold three times what stays free of a route's concurrency limit, and of the memory for large reads. So it gets three quarters of what the other tokens leave. The only request of a token may take all. A separate limit for each scope was rejected: it multiplies the memory, and one reader still excludes another.

**Tests:** `TestWaitsOfReadTokenLeaveCapacityForAdminToken`, `TestSharedSemaphoreLeavesCapacityForEachToken`.

**Cost:** one such token gets 768 waits or queries, and 30 export streams. Connections, the ingest queue, and the waits for feed batches and large pages are not divided by token.
