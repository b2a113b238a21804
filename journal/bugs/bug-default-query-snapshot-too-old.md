# A query that names no snapshot gets 410

**Who found it:** `TestSaturatingRunPasses`, on a loaded machine.

**How it showed:** with a retention of 3 s, a default query got `snapshot_too_old` after a stall of 2 s. A model testing recovery saw the same answer across `recover-shards`.

**Cause:** the gateway chooses a snapshot for such a query, and passed on the refusal of its own choice. The snapshot can be collected while the query waits, or precede a new history.

**Fix:** the query runs again at a later snapshot, until its timeout. Only a request with `snapshot` or a cursor gets 410.

**Test:** `TestQueryMovesToALaterSnapshotUnlessItNamedOne`.

**Cost:** none for a query that succeeded before.
