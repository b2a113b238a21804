# Shipping tests start before the third replica exists

**Who found it:** CI.

**How it showed:** `TestFollowersInstallFlushesAndCollectionsOfEachLeader` failed in 7 of 268 runs, because a follower built one flush. `TestSplitAndMergeKeepFilesIdentical` failed in 1 of 51, because a snapshot was installed. `TestNewLeaderHasTheWritesWhoseFilesNeverArrived` failed in 2 of 94 before its fault, at the count of the followers' requests.

**Cause:** the tests were wrong. A test cluster starts once a quorum serves, and the third store can learn of its replica a heartbeat later. By then the test's writes had truncated the short log. The replica joined by a snapshot and built its first flush itself, as designed.

**Fix:** the tests' fixture first waits until each follower has the leader's log. Their faults and workloads are unchanged. The test of splits still failed in 2 of about 2,000 runs; in the one that was traced, a replica had joined by a snapshot before the first write. It now counts the snapshots from its start on.

**Cost:** none.
