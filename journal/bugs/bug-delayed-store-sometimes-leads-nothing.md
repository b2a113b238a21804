# One of two equally delayed stores sometimes leads no shard

**Found by** `TestTwoDelayedStoresOfCopysetKeepSharingItsLeaders` in a CI run. It failed 1 of 72 runs at 139623d9, and 1 of 78 at a917de58.

**Symptom.** Two stores of a copyset have fsyncs of 60 ms. After 20 s one of them is marked as slow, and leads no shard. Freshness peaked at 1.6 s.

**Status.** Open. The cause is unknown, and no fix was tried. The test is unchanged, and no test forces the case.
