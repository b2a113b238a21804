# `wait` returned a snapshot that had been collected

**Who found it:** a model testing the clients.

**How it showed:** a job repeated `wait?through=` with an old token after the retention period. An export at the returned snapshot got 410.

**Cause:** the gateway answered from its cached watermark, with the snapshot of its last real wait.

**Fix:** if that snapshot is over a second old, the gateway raises it to the least stable timestamp of all shards. Garbage collection cannot have passed that, and it needs no wait for a lock.

**Test:** `TestWaitThroughOldTokenReturnsReadableSnapshot`.

**Cost:** one poll of all shards. If one is unavailable, the request [fails](bug-views-wait-returns-collected-snapshot-during-failover.md).
