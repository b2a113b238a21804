# A merge or a backup after the upgrade could still run a row twice

**Found by** a model reading [the fix for merges](bug-merge-runs-backfill-twice.md). A test reproduced it.

**Cause.** Until the first `Register`, the shards have the columns of the previous release, each with the backfill timestamp of the call that reached it. A merge and `ListSubscriptions` took the greatest, which can be above an ack.

**Fix.** Both take the earliest. A new merge command has a flag for that, so replicas that replay an old one still agree.

**Test.** `TestUpgradedShardsFromTwoRegistrationCallsRunEachRowOnce`.
