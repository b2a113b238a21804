# A default query after `block` waited for an older lock

**Partly open.** **Found by** a model fixing [the same wait after an empty `expire`](bug-progress-empty-expire-makes-queries-wait.md).

**Symptom.** After `block`, `unblock` or an `expire` that deleted a page, that gateway's default query of a cell with an older, undecided lock waited until its timeout.

**Cause.** The gateway raises its floor so that its queries show the change. The lock may commit below that floor, and only its primary can tell, so no snapshot both shows the change and avoids the lock. Either the query waits, or it shows blocked pages, or the command has not returned yet.

**Fix.** The command waits instead of the queries. Before it raises the floor, it scans an empty interval of changes in each shard of the queried tables, which waits for exactly the locks that a query would meet. The change itself is committed by then. A stuck lock of a worker on a page's row already held these commands back, through the watermark.

| Rejected option | Drawback |
|---|---|
| Read below the floor when a lock is in the way | It shows blocked pages after `block` has returned. |
| Wait until all shards are stable, as `wait` does | Any unavailable shard, or a stuck lock in a table of another program, would keep a takedown from returning. |
| Read below the floor if the cells have not changed since | It needs a second read in the stores, and does not help a busy counter. |

**Still open.** The command passes over a shard that is unavailable. If that shard returns with an older lock while the shard of its primary is still unavailable, queries of the locked rows wait. To end that, the commands would have to need every shard of the views, which costs more in the more common outage of one shard.

**Tests.** `TestDefaultQueryWaitsForNoLockThatIsOlderThanBlock` covers the three commands. It used to lock a table that no query reads, and to require that `block` returns meanwhile; `TestRestartedGatewayReadsAtOrAboveSnapshotOfWait` still requires that of such a lock. `TestDefaultQueryWaitsForNoLockOfShardThatWasUnavailableDuringBlock` shows the open part.

**Cost.** One request to each shard of each queried table, for a block change and for each step of `expire` that deletes a page. An unavailable shard adds the 5 s after which it counts as such.
