# A returning lost store erases commits that follow a rebuild

**Who found it:** a model testing the start of stores with damaged or old directories.

**How it showed:** two of three stores ran on old copies, the coordinators were rebuilt, and the third store was declared lost. When it returned with its directory, it won elections with its later terms, and its snapshots erased commits that were confirmed after the rebuild. v0.4.0 fails too.

**Cause:** only `recover-shards` fenced lost stores, and it is not needed if the old copies are a quorum. They continue the same Raft groups, and reuse log positions at which the lost store has other committed entries.

**Fix:**

| Change | Otherwise |
|---|---|
| An [accepted loss](bug-start-returning-lost-store-stops-cluster.md) fences every lost store. | The reported case. |
| So does the end of a rebuild. | Rebuilt coordinators cannot tell that a store is an old copy, so the operator may accept no loss. |
| A store refuses Raft messages and snapshots from a fenced one. | One that was only cut off remains a voter until it reaches the coordinators. |

A rebuild fences at its end, and not after its survey. Until then no commit is confirmed, and a shard without a quorum can still be saved by starting the lost store.

**Cost:** a store that is lost at the end of a rebuild must return empty, even if its peers were current. No format changes: v0.4.0 has these fences, but its stores do not refuse the messages.

**Tests:** `test/replication/rollback/returning_lost_store_test.go`. Each of its three tests fails without the fix.
