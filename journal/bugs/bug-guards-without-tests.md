# Guards that no test held, and checks that a seed could skip

**Who found it:** a model reading the tests.

**How it showed:** four guards could be removed without a failing test. The simulation required three of its checks only of a campaign, and the power-loss run predated the present commit path.

**Cause:** the windows of those guards are too short for random faults. A simulated power loss undid every deletion that was not synced, so it hid a file that was deleted too early. A seed's faults can prevent all commits.

**Fix:** no product code changed. Each test below failed once its guard was removed.

| Guard | Test |
|---|---|
| A read checks the safe point again with its view open. The test holds the check, but not its order with the opening. | `TestViewThatOpensAfterCollectionRefusesCollectedTimestamp` |
| A stable round confirms leadership after it has its timestamp. | `TestStableRoundConfirmsLeadershipAfterItsTimestampIsAllocated` |
| A restore waits for the stable timestamps. | `TestViewJustAfterRestoreHasTheRestoredRows` |
| A run file is deleted after the catalog's sync. | `TestPowerLossThatKeepsEachDeletionOfARunLosesNoRow` |
| The Raft log is synced. | `TestPowerLossOfFileSystemsLosesNoAcknowledgedChange` |

The first attempt to break the fourth, switching a tree before its commit, failed no test: the catalog holds its own references to the runs.

In the simulation, each client now commits a contended transaction under the sustained fault, and every seed must evaluate `write_conflict`, `read_lock` and `exactly_once`. A model that checked this noted that those commits alone satisfy the counts, so a campaign must also have evaluations from the load. Commits and garbage collection are required before the sustained fault again, whose kill could hide a stuck node.

**Cost:** none.
