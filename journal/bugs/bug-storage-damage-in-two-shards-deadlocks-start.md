# Two stores with damage in different shards never start

**Who found it:** a model testing the [replacement of damaged replicas](bug-damaged-file-without-copy-stops-store.md).

**How it showed:** two stopped stores each had one damaged run file that no peer had, in different shards. Both exited every 11 s, so all their shards were unavailable, although each had two intact replicas. v0.4.0 fails too. The only remedy was `recover-shards`, which loses the commits that only those two stores had. Two running stores that found such damage within 10 s of each other also exited.

**Cause:** a store deletes a damaged replica only after a quorum of other stores has described complete copies. At the start that check ran in `Engine.Open`, before the store started or described any replica. In a running store it held the lifecycle lock, which a description needs. So each store needed the other.

**Fix:** the damaged replicas are *quarantined*, and the others run. A quarantined replica is stopped, and keeps its checkpoint, files and log. The store repeats the repair and the unchanged check in the background. A repair starts the replica again, and a passed check deletes it.

| While a replica is quarantined | Otherwise |
|---|---|
| The host answers no message for it, as for any log without a replica. | It would count as absent, although it has acknowledged entries. |
| No snapshot, salvaged shard or first shard may overlap it. | The catalog would have two replicas of one row. |
| No log is removed as an orphan. | Its own log, or that of a split which it has yet to replay, would be lost. |
| Its intact files stay referenced, and the damaged ones keep their numbers. | A later repair would find them deleted, or overwrite a new file. |
| A frozen replica and its merge target are kept together. | The merge would delete the target without a check. |
| Only peers get the list of the other replicas, marked as partial. | Two stores could count each other for one shard. `recover-shards`, a rebuild and the search for a lost commit would take the omission for a missing replica. |

**Rejected:**

| Option | Obstacle |
|---|---|
| Accept one peer's copy. | The damaged log may be one of two copies of a commit. |
| Describe the intact replicas from the catalog during the check. | A stopped replica does not catch up, so the deadlock remains if each store lags in the other's damaged shard. |
| Let a running store wait without a timeout too. | Its restart opens a file with a damaged block. The shard then has a quorum again, with which it can replace a lost peer. |

**Cost:** two optional fields of `DescribeRequest` and `StoreDescription`. v0.4.0 ignores them, and never gets a partial list. No stored format changes. A store with a quarantined replica is not ready. `recover-shards` and a rebuild refuse it, as they did when it had exited.

**Limits:** the store still exits after a failed check if it found the damage while running, or if it has no other replica with peers. A frozen replica quarantines its merge target, so [damage in both shards of one merge](bug-damage-in-both-shards-of-merge-stops-them.md), on two stores, needed a later fix.

**Tests:** `TestStoresStartTogetherWithDamageInDifferentShards` and the four in `test/replication/shipping/quarantine_test.go`. Each fails without the fix. They do not isolate the rules for merges, orphans and lost commits. On separate processes, a store with an obsolete damaged file led or followed 11 of its 12 shards while a peer was down. It was ready 2 s after that peer started, and the export was unchanged.
