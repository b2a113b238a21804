# Each leader change restarts `--dead-store-timeout`

**Who found it:** a model testing clusters of many stores.

**How it showed:** with the coordinators' leader restarted every 20 s and a timeout of 30 s, a killed store was never rebuilt.

**Cause:** the silence of a store was measured from the start of the term.

**Fix:** the leader commits the duration of each outage every second, until the timeout is reached, and its successor continues from it. A committed start time was rejected: after a stop of the whole cluster, every store that starts late would be rebuilt.

**Test:** `TestDeadStoreTimeoutContinuesAcrossLeadersButNotWithoutOne`.

**Cost:** one small log entry a second while a timeout runs. It needs cluster version 8.
