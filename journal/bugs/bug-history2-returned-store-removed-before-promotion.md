# A store that has returned is removed before its replacement votes

**Who found it:** a model checking recorded histories.

**How it showed:** a dead store returned during the rebuild of its replicas. Another voter then failed silently just before a transfer ended, and up to 5 of 10 shards lost their quorum for good.

**Cause:** [a dead source is removed first](bug-replica-failed-replacement-loses-quorum.md), and the move kept the state that the source had at its start. The source committed its own removal, and the promotion then needed the failed voter.

**Fix:** a source that answers the leader is removed last, as in a drain. The first version required it to have caught up, which a source that has just returned has not. One that is still silent left that window open. [Joint consensus](bug-voter-lost-between-removal-and-promotion.md) has since replaced this fix.

**Test:** `TestMovePromotesFirstIfItsDeadSourceHasReturned` and `TestShardSurvivesLossOfVoterAtPromotionIfSourceReturns`.

**Cost:** none.
