# Checkpoints outlived a rollback that no node detected

**Who found it:** a model that fixed [the second rollback of `up`](bug-rebuild4-up-misses-second-rollback.md), and looked for other triggers.

**How it showed:** all directories returned to one consistent copy, after a reboot. The cluster served its former `index_id`. `ingest --checkpoint` skipped pages that were gone, and a snapshot of the lost commits was answered without them.

**Cause:** a client's evidence was only `index_id`, which changes if a node sees the loss. Here only the clients have seen the lost commits.

**Fix:** the coordinators' state, which rolls back with the data, lists the oracle's epochs: where each began, the ceiling before it, its random counters and tag mask, and its last checkpoint. The snapshots of feeds, exports and backups are checkpoints, which the coordinators commit. `ingest --checkpoint` gets one after the commits of each request, stores it, and presents it when it resumes or when the term has changed.

| Lost timestamp | Refused because |
|---|---|
| A checkpoint in the epoch of the copy | It is above that epoch's last checkpoint. |
| Any between the copy's ceiling and the next epoch | Nothing was allocated there. |
| Any within a later epoch, as when the clock was restored too | Its tag or its counter is not that epoch's, but for [chance](bug-bare-snapshot-accepted-by-another-cluster.md). |

| Not built | Why |
|---|---|
| A new history at each start in which no node has a proof | Every reboot of a single machine would end all checkpoints. |
| Epochs alone | The ceiling is a second ahead of the commits, so an ingest in that second would pass. |
| One checkpoint for each save of the ingest's file | After a rollback during the run, it would cover the lost requests. |
| Waiting for all locks before a checkpoint is committed | A filtered feed would depend on every shard. |

**Tests:** `TestIngestCheckpointIsRefusedAfterUndetectedRollback`, `TestSnapshotOfLostCommitsIsRefusedAfterUndetectedRollback`, `TestRollbackDuringLoadFailsLoad`, `TestEpochsRecognizeForeignTimestamps`.

**Cost:** a commit of the coordinators for each batch of a feed, each export, each pass of a backup and each request of `ingest --checkpoint`. The state grows by one record for each epoch, up to 4,096.

**Still open** as `rollback-accepts-snapshot-near-copy` (`TestSnapshotOfQueryJustAfterCopyIsRefusedAfterUndetectedRollback`). An ordinary snapshot from up to a second after the copy passes: default queries need no coordinator, so nothing commits it. So does a feed's or an export's checkpoint from just before the copy, if a transaction below it was still undecided. Nodes that resume with their memory continue their epoch, and a gateway that outlives the rollback trusts the epoch that it knows until its next timestamp.

The surviving gateway has [since been fixed](bug-surviving-gateway-accepts-lost-snapshot.md). The snapshot just after the copy cannot be recognized from the stored state. Compare a power failure at the instant of the copy, after a read at timestamp T, with a rollback that loses a commit at T. An allocation below the ceiling writes nothing, so the directories and the request are equal, but the first must be answered and the second refused. Separating them takes a durable write for each returned snapshot, or the refusal of the last second's valid snapshots and commit timestamps after each power failure. Neither was built.
