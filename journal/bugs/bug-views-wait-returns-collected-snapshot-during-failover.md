# `wait` returned a collected snapshot during a failover

**Who found it:** a model testing the views and feeds.

**How it showed:** while one of three stores was paused, `wait?through=` returned the snapshot of an earlier wait, at which a query got 410.

**Cause:** the [poll that replaces that snapshot](bug-clients-wait-returns-collected-snapshot.md) ended after 1 s, and its error was ignored.

**Fix:** the poll lasts through a failover, and its error fails the request.

**Cost:** a `wait` with a cached result gets 503 while a shard is unavailable, unless that result is under a second old.

**Test:** `TestWaitReturnsNoCollectedSnapshotWhileShardIsUnavailable`.
