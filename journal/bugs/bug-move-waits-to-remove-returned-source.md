# A repair waits for good to remove a source that has returned

**Who found it:** `TestSimulation`, seed 241, once its crawl had its full rate again.

**How it showed:** a shard kept a lost voter and a caught-up learner for 60 s after all faults had healed.

**Cause:** the move's source was dead when the move began, so [it was to be removed before the promotion](bug-replica-failed-replacement-loses-quorum.md). It then returned, and another voter was lost. Its removal would have left no live quorum, so the move waited, and kept the coordinator from planning another.

**Fix:** a source that keeps up with the leader does not count as dead if the quorum needs it. A lost voter is then removed first, or else the learner is promoted. [Joint consensus](bug-voter-lost-between-removal-and-promotion.md) has since replaced this fix.

**Test:** `TestMoveEndsIfItsDeadSourceReturnsAndAnotherVoterIsGone`.

**Cost:** none.
