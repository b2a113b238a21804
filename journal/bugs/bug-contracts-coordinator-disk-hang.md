# A hung disk on the leading coordinator stops the cluster

**Who found it:** a model testing the contracts between nodes.

**How it showed:** while the leader's `fdatasync` blocked, every ingest got 503. Its `/readyz` was 200, and its `/metrics` hung.

**Cause:** a leader sends heartbeats without its disk, but applies only what it has written. So it never raised its ceiling, and no follower campaigned. A scrape confirmed the leadership, which waits for an apply.

**Fix:** each replica counts the ticks for which a committed entry waits while none is applied. After 3 s its node is not ready, and a leader hands over to a peer that is making progress. That holds for stores too, where a takeover covers only a third of them. A scrape no longer confirms the leadership.

Stepping down on any overdue write was rejected: if all disks are slow, it would repeat elections without end, and a stalled store still serves reads at its stable timestamp.

**Test:** `TestCoordinatorWithHungDiskHandsOverTheOracle`, `TestStoreWithHungDiskHandsOverWhileAnotherIsSlow`.

**Cost:** a deposed coordinator may report the metrics of the cluster until it has noticed, which takes up to 2 s. If every sync of every replica takes over 3 s, a leader that falls one write behind hands over without need.
