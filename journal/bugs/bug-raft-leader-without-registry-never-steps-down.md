# A leader without the coordinators never steps down

**Who found it:** a model testing replication.

**How it showed:** a store that could open no new connection kept its leaders after a rolling restart of the coordinators, and committed nothing.

**Cause:** each commit waits for the commit registry, but Raft heartbeats do not, so no follower campaigned.

**Fix:** heartbeat responses name the stores that have been silent for 6 s and may lead a shard. Their followers force elections. A transfer was rejected, since the leader may be unable to connect to its successor too. `/readyz` fails while a call to the registry is overdue.

**Test:** `TestLeaderWithoutCoordinatorsIsReplaced`.

**Cost:** a store with a pending commit is not ready while the coordinators are down.
