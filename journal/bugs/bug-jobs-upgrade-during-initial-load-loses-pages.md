# An initial load during a rolling upgrade lost pages

**Found** by a model testing jobs, before the release. A new gateway began a load on stores of v0.4.0, which were then upgraded. The load exited with 0, and its views lacked the pages sent before the upgrade.

**Cause.** The client always sent `RestoreState.candidate_key`, and only a new leader cleared it below cluster version 8. An old leader stored the step with that unknown field, and hashed the candidates without the key. Once upgraded, it decoded the key, and skipped each candidate with the other hash.

**Fix.** The client sends the key only from cluster version 8. The leader's check stays for a shard that has not activated that version yet.

**The other new fields,** checked by reading their uses:

| Field | Why a node of v0.4.0 may keep it |
|---|---|
| `timeline_id` of `RestoreState` and `ImportCommand` | Only the leader reads it, and only from a request. All replicas store the same step. |
| `initial_cluster_version`, `store_outages` | They are written only from cluster version 8. |
| `leases` and the feeds' timestamps in `CollectorState` | Replicas copy the leader's state whole. An old leader leaves earlier values: the lease expires, and the timestamps order fewer requests. |
| `Barriers.rejected_cluster_ids` | It is local to a store, and only grows. |
| The rest | They occur in no log entry or stored state. |

**Cost.** None.

**Tests.** `TestInitialLoadSendsCandidateKeyOnlyFromClusterVersion8`.
