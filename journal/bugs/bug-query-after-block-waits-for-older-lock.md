# A default query after `block` waited for an older lock

**Found by** a model fixing [the same wait after an empty `expire`](bug-progress-empty-expire-makes-queries-wait.md).

**Symptom.** After `block`, `unblock` or an `expire` that deleted a page, that gateway's default query of a cell with an older, undecided lock waited until its timeout.

**Cause.** The gateway raises its floor so that its queries show the change. The lock may commit below that floor, and only its primary can tell, so no snapshot both shows the change and avoids the lock. Either the query waits, or it shows blocked pages, or the command has not returned yet.

**Fix.** The command waits instead of the queries. Before it raises the floor, it scans an empty interval of changes in each shard of the queried tables, which waits for exactly the locks that a query would meet. The change itself is committed by then. A stuck lock of a worker on a page's row already held these commands back, through the watermark.

| Rejected option | Drawback |
|---|---|
| Read below the floor when a lock is in the way | It shows blocked pages after `block` has returned. |
| Wait until all shards are stable, as `wait` does | Any unavailable shard, or a stuck lock in a table of another program, would keep a takedown from returning. |
| Read below the floor if the cells have not changed since | It needs a second read in the stores, and does not help a busy counter. |

**Unavailable shards.** The command at first passed over them, so one could return with an older lock. It [now fails instead](bug-takedown-skips-unavailable-shard.md), which is the second row of the last table.

**Why no fix ends both waits.** Take a query that reads one row that the command changed and one row with the older lock, as a batch of counts does. Every snapshot that shows the change is above the lock's start, so the locked row's value there depends on the transaction's outcome. Only the primary's shard has that. While that shard is unavailable, the query therefore waits, shows blocked pages, or may be torn, unless the command has not returned. A command that cannot reach a shard cannot rule out such a lock in it. A fallback to an earlier snapshot would serve only the queries that read no changed cell, so both waits would remain. Nor could it tell which those are: the undecided lock may be the takedown's own write, committed at its primary just before the locked shard failed.

**Attempts for those shards.** Two were built, and run in virtual time: an `expire` deletes a page above an older lock, the store is down while the floor is raised, and one default query then reads that page's target and the locked row.

| Code | Command | Query |
|---|---|---|
| Unchanged | Succeeds | Waits until its timeout |
| The command needs every shard of the views | Fails, as it would in each outage of one shard, with or without a lock | Answers, and counts the deleted link |
| After it has passed over a shard, the floor is only preferred, as with `AdvanceViews` | Succeeds | Answers, and counts the deleted link |

The last passes the marked test, but trades a wait in a double outage for a wrong answer after a takedown.

**Tests.** `TestDefaultQueryWaitsForNoLockThatIsOlderThanBlock` covers the three commands. It used to lock a table that no query reads, and to require that `block` returns meanwhile; `TestRestartedGatewayReadsAtOrAboveSnapshotOfWait` still requires that of such a lock. `TestTakedownFailsWhileShardOfViewIsUnavailable` covers an outage.

**Cost.** One request to each shard of each queried table, for a block change and for each step of `expire` that deletes a page. An unavailable shard adds the 5 s after which it counts as such.
