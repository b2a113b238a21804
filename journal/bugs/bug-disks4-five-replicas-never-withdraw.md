# With five replicas, two down and one full, entries are not withdrawn

**Who found it:** a model testing the fixes for full disks.

**How it shows:** no entry was withdrawn in 58 s, a backup waited, and a fresh query got 504. No commit is lost, and the shard continues once the disk has space.

**Cause:** the full follower needs three votes. It has its own and [that of the leader](bug-full-follower-stalls-shard-while-other-is-down.md). The healthy follower has the entries, and refuses the shorter log.

**Fix:** none was built. The proof for the leader's vote rests on its knowing every commit of its term. A follower does not: the leader may have counted its acknowledgement for a commit that it has not heard of. The leader would have to stop committing in its term for good, including registrations under way, and then send its final commit index. That changes the voting rule again, and a mistake there loses commits, while this bug only delays them.

**Test:** `TestEntryIsWithdrawnIfOneOfFiveReplicasIsFullAndTwoAreDown`, which is expected to fail.

**Cost:** none.

**Closed later** by [the admission controller](../decisions/admission.md). The entry now commits: `TestShardCommitsIfOneOfFiveReplicasIsFullAndTwoAreDown`.
