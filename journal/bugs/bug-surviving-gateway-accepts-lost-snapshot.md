# A gateway that outlived a rollback answered at a lost snapshot

**Who found it:** a model that fixed [the running feed](bug-identity4-running-feed-continues-across-rollback.md).

**How it showed:** coordinators and stores rebooted on a copy while a gateway ran. A running query at a lost snapshot was answered from the copy.

**Cause:** a query was checked once, before its reads, against the epoch of the gateway's last timestamp.

**Fix:** a query with an exact or a fresh snapshot allocates a timestamp after its reads. Any query is repeated, with its checks, if the gateway has learnt of another term meanwhile. Terms are compared by their tag masks, which are equal once in 65,535.

**Tests:** `TestRunningQueryFailsAfterUndetectedRollback`, `TestRunningQueryIsCheckedAgainInNewTerm`. A test of a query that begins after the rollback passed without the fix too, and was dropped.

**Cost:** one more timestamp for each query with `snapshot`, a cursor or `fresh`; the latency was not measured. The first two now wait while the coordinators have no leader. A query that overlaps an election reads twice.

**Still open,** as part of `rollback-accepts-snapshot-near-copy`: a default query needs no coordinator, so its lower bounds are checked against the epoch that the gateway knows.
