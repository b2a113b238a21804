# A node that was restored with its memory lost commits

**Found by** a model reading the documented limits. Two stores committed an entry. One stopped, and the other returned to a snapshot of its disk and restart record. It and the third store then elected a leader without the entry.

**Cause.** The snapshot brings back a valid proof, and no running node knew of the entry.

**Fix for stores.** The coordinators [record each commit that only a quorum holds](../decisions/commit-registry.md), and give no term to a candidate that lacks it. That needs nothing from the restored node, so it holds for a resumed process too.

**Fix for coordinators.** Each heartbeat's response has the leader's applied position, which the store returns. A confirmed leader that lacks it exits, and names `--rebuild-from`. A leader hears from a store before its first timestamp.

**Tests.** `TestStoreOnSnapshotWithMemoryElectsNoLeaderThatLacksCommits`, `TestCoordinatorsExitIfStoreKnowsForgottenCommit`, and `TestRandomFaultsWithRestoredMemoryKeepOneHistory`. That passed 150 seeds, of which 5 failed without the registry.

**Cost.** The linked file has that of the registry. Coordinators that were all restored from copies while stores ran must now be rebuilt.

## What stays open

The coordinators can still [lose commits of which no store has heard](bug-restored-coordinator-forgets-last-commits.md). The stale reads and differing replicas of a resumed process [were fixed later](bug-resumed-store-serves-stale-reads-and-forks-log.md), but for one case.
