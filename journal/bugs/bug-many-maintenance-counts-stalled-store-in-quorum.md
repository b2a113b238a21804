# `maintenance` counts a stalled store toward the quorum

**Who found it:** a model testing clusters of many stores.

**How it showed:** with a hung disk in one zone, `maintenance` approved a second zone, whose stop halted ingest.

**Cause:** it counted every store that sent heartbeats, and every coordinator that responded.

**Fix:** it counts only replicas that can commit.

**Test:** `TestMaintenanceCountsOnlyReplicasThatCanCommit`.

**Cost:** none.
