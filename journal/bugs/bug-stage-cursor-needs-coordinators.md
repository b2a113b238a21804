# A token from just before an outage of the coordinators got 504 on another gateway

**Found by** a model testing [the check that a token is allocated](bug-listed-edited-token-reads-future-and-breaks-feed.md). No release had the bug.

**Symptom.** One gateway began a fresh listing, and all coordinators were killed. Another gateway timed out on its cursor.

**Cause.** Without the oracle, only a shard's stable timestamp proved an allocation, and none reached that snapshot.

**Fix.** A store also reports the greatest timestamp that it knows to be allocated. Each batch of requests, including that of the first read, has told it the sender's.

**Test.** `TestQueryWithTokenOfLastReadNeedsNoCoordinator`.

**Cost.** One field in a response. A token that no upgraded store has seen still needs the oracle.
