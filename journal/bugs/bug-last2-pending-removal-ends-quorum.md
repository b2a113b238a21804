# A source that returns commits its own pending removal

**Who found it:** a model testing the last fixes.

**How it showed:** a voter failed silently up to 1 s before a dead store's replica was to be removed. The store returned, and up to 5 of 10 shards had no quorum once the failed voter was replaced.

**Cause:** the failed voter still counted as live, so the leader appended the removal. The source acknowledged it on its return.

**Fix:** the leader first confirms its leadership, which needs a new answer from that voter. That left the interval from then to the promotion. [Joint consensus](bug-voter-lost-between-removal-and-promotion.md) has since replaced this fix.

**Test:** `TestMoveAppendsNoRemovalAfterAnotherVoterHasFailed`.

**Cost:** one more round trip in each move, until then.
