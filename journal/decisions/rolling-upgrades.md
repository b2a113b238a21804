# Rolling upgrades

**Problem.** Every upgrade stopped the cluster. Accepting an older protocol version is not enough: a replica ignores a protobuf field that it does not know, so two releases can apply one entry differently.

| Question | Chosen | Alternative, not built |
|---|---|---|
| Where does a node record the version? | As the format version of `IDENTITY`. Old releases already refuse a later one before they write. | A second number, with a second check that always changes together with the first |
| How does a shard switch? | One entry that also advances the epoch. Commands in flight fail and are retried, and the leader rebuilds its memory, as after a split. | A version in each command. The leader's memory would then span two versions. |
| Who must be upgraded before finalizing? | All coordinators and the running stores | All stores, one of which is always down; or clients too, which would tie an upgrade to users' Go programs |

**Test.** `make check-upgrade` builds the next release with a Go overlay, whose shards ignore the removal of one observer. Replicas that disagreed would keep different notifications. Clients send each request once. On a saturated machine, at 200 changes/s, no request failed:

| Phase | Slowest ingest | Worst freshness |
|---|---|---|
| Upgrade by SIGTERM | 252 ms | 956 ms |
| Rollback, with three SIGKILLs | 1,064 ms | 2,200 ms |
| `finalize` with a store down, which took 2.4 s | 76 ms | 471 ms |

**Limit.** Nothing detects a change that its author forgot to gate.
