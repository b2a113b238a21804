# A partitioned backup lost an observer whose backfill timestamp differed

**Found by** a model that read the code, and shown by one testing the operator's tools.

**Symptom.** `Backfill` was turned on between the ends of two partitions. The restored cluster lacked the observer, and later deletions notified nobody.

**Cause.** `JoinSummaries` took any difference between the partitions' lists for a removal.

**Fix.** Observers are matched by name, table and column. If their timestamps differ, the restore starts the backfill with the greater, which also covers a removal and a new registration. It costs nothing else.

**Tests.** `TestJoinSummariesKeepsObserverThatIsRegisteredAgainBetweenPartitions`.
