# A rebuild adopted an accidental empty cluster

**Found** by a model testing replication. Coordinators and one zone's stores restarted empty, and formed a new cluster. The documented rebuild took over that one, and rejected the stores with the data.

**Cause.** The group bound itself to the cluster of the first store that reported. Only the accidental cluster's stores were still running.

**Fix.** A store names its cluster to every coordinator before it exits. A group that was never rebuilt passes those IDs to its own stores, which keep them in `BARRIERS`. A rebuild listens for 2 s, and adopts no cluster that has displaced another. If such a cluster or several report, it waits, lists the clusters, and names `--rebuild-cluster-id`. A store of the accidental cluster that has a former store's name marks that one as lost, as it would have in the right cluster.

If no former store ever reached the accidental coordinators, and none reports in those 2 s, the rebuild sees exactly what it would see for a real cluster. No rule can tell them apart, so the manual has the operator pass the flag. The former stores then exit with their directories intact. That case stays open, with `TestRebuildAdoptsNoAccidentalClusterWithoutEvidence`.

| Option | Why not |
|---|---|
| Require the flag | Every rebuild by the manual of v0.4.0 would fail, and so would that of `up`. |
| Adopt the cluster that all others have displaced | Built and removed: [it adopted a cluster that had been replaced on purpose](bug-quorum-rebuild-adopts-replaced-cluster.md). |
| Prefer the cluster with data | A gateway writes its schema into the accidental cluster, and ingest may continue there. |
| Refuse more stores than `--rebuild-store-count` | Built and removed. The count is a lower bound, on which at least three tests of rebuilds rely, and the counts can be equal. |
| Count gateways and workers as evidence | They also outlive a deliberate replacement. |

The delay first made `TestRecoveryDuringRebuildEndsInLaterHistory` fail in 14 of 30 runs: `declare-lost` succeeded before any store was admitted, and `recover-shards` then advised a new cluster. Both now refuse while the directory is empty, and 40 of 40 runs pass. Two tests that let one store report first wait 2 s longer, so that it is still admitted first.

**Cost.** A rebuild starts 2 s later. A cluster that a foreign store has ever called needs the flag for its first rebuild.

**Tests.** `TestRebuildTakesOverClusterThatAnotherHasDisplaced`, `TestRebuildTakesOverSelectedCluster`.
