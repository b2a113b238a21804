# Stores that resume from VM snapshots list a blocked page again

**Who found it:** a model testing default queries.

**How it showed:** a leader and a follower resumed from snapshots that preceded a `block`, while the coordinators and the third store were unreachable. Another gateway listed the blocked page with status 200 for the whole outage. So did v0.4.0, and three resumed stores.

**Cause:** only a quorum confirmed the first shard of a View, and a resumed follower confirms its former leader.

**Fix:** a resumed process has lost its connections. So a View starts only at a stable timestamp whose update began after the client's stream and the peers' streams had opened. That update needs a new timestamp and the commit registry. Without them the query waits, and its timeout names the coordinators. A periodic update runs at least once a second, even if claims replace the others.

**Failed attempt:** confirming every View with the registry. It ended all default and `min_snapshot` queries without coordinators, which failed `TestQueryWithTokenNeedsNoCoordinator`. By the code it is also incomplete: a takedown need not write to the first shard, whose record then reveals no rollback.

**Limit:** the fix assumes that no stream survives a resumption. One can, if it carried no byte between the snapshot and the resumption, and its other end still runs.

**Tests:** `TestResumedQuorumStartsNoViewWithoutCoordinators` fails in both cases without the fix. On separate processes, one run each with two and three resumed stores gave no stale answer. Two tests of queries without coordinators opened a stream in the instant before the outage, and now open it earlier.

**Cost:** while the coordinators are down, default queries stop at a store that gets a new stream from a peer, and for a client that connects anew. Otherwise the first View after a new stream can take one more round trip to the coordinators.
