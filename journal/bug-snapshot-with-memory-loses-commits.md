# A node that was restored with its memory lost commits

**Found by** a model reading the documented limits. Two stores committed an entry. One stopped, and the other returned to a snapshot of its disk and restart record. It and the third store then elected a leader without the entry.

**Cause.** The snapshot brings back a valid proof, and no running node knew of the entry.

**Fix for stores.** The coordinators [record each commit that only a quorum holds](commit-registry.md), and give no term to a candidate that lacks it. That needs nothing from the restored node, so it holds for a resumed process too.

**Fix for coordinators.** Each heartbeat's response has the leader's applied position, which the store returns. A confirmed leader that lacks it exits, and names `--rebuild-from`. A leader hears from a store before its first timestamp.

**Tests.** `TestStoreOnSnapshotWithMemoryElectsNoLeaderThatLacksCommits`, `TestCoordinatorsExitIfStoreKnowsForgottenCommit`, and `TestRandomFaultsWithRestoredMemoryKeepOneHistory`. That passed 150 seeds, of which 5 failed without the registry.

**Cost.** The linked file has that of the registry. Coordinators that were all restored from copies while stores ran must now be rebuilt.

## What stays open

**The coordinators' last commits** (`restored-coordinator-forgets-last-commits`; `TestRestoredCoordinatorAllocatesNoShardIDTwice`, expected to fail). If no running store has heard of a commit, and its other holder is down or declared lost, the running nodes hold exactly what they would hold without it. They must then go on. Only a third record before each commit could tell, and the coordinators must commit while no store runs.

**A resumed process and a deposed leader.** Reads are confirmed by a quorum, not by the registry. So a store that resumes from a snapshot can confirm a leader of its old term, itself included, if another replica also missed the later ones. That leader commits nothing, but can answer from its old state. If it is the resumed store and its term is still the last, it can also append entries that differ from its forgotten ones. No test can resume a process, so this is by argument.
