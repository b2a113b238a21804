# After a rebuild, copies of different ages served a shard that had since been split

**Found by** a model testing the fixes of the rebuild. Two stores were restored from before a shard existed, and the third from before its split. A fourth had one half. No store exited, and fresh queries returned old anchors.

**Cause.** [The check for lost splits](bug-operator2-rebuild-serves-unsplit-old-copy.md) counted only voters with a replica of that shard ID. A voter with an ancestor, or with nothing, gets the unsplit shard from its peer and then votes.

**Fix.** Every voter counts that has no later epoch on the shard's rows.

Reading the code for the same mistake gave three more ways in which a rebuild acted on less than the stores knew:

| Trigger | Fix | Test |
|---|---|---|
| The other store has both halves, as a learner. The copy elects itself, and its report ended the rebuild. | The rebuild does not end while the registry has a later epoch on a leader's rows. The log names the remedy. An accepted loss discards the restart proof, since the copy otherwise led again and `recover-shards` never ended. | `TestRebuildDoesNotEndWithUnsplitLeader` |
| A copy starts with an accepted loss before the other stores report. It found nothing to recover, and ended the acceptance once the survey was complete. | It looks only after the survey. | `TestAcceptedLossWaitsForSurveyOfRebuild` |
| `recover-shards` starts before the last store reports. It waited for the survey, and then carried out its earlier plan, which replaced that store's shard by an empty one. | It plans again after the wait. | `TestRecoveryThatWaitsForSurveyPlansAgain` |

**Test.** `TestRebuildRefusesCopiesOfDifferentAges`.

**Cost.** `recover-shards` asks each store once more. If every replica of one half is lost while a stale replica has the unsplit shard, its former voters can exit although they are no copies. The remedy in their message then recovers that half.
