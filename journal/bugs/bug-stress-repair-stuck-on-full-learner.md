# A repair never ended if its target's disk filled

**Found by** a model testing full disks. The learners stayed on the full store for 13 minutes, although two empty stores had been added.

**Cause.** A move was cancelled only if its target was not live, and the planner always chose the existing learner again.

**Fix.** A move is cancelled once its target is low. A learner whose store has no room for the shard is removed if another store has.

**Tests.** `TestLearnerWithoutSpaceIsRemovedIfAnotherStoreHasSpace` and `TestMoveIsCancelledOnceItsTargetRunsLowOnSpace`.

**Cost.** A partial copy on a nearly full store may be discarded and made again elsewhere.
