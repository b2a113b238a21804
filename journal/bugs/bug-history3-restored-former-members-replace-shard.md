# Two former members that were restored with their memory replaced a shard

**Who found it:** a model testing histories, on real processes.

**How it showed:** two stores were copied with their restart records, and then drained. On their copies they elected a leader under their former membership, and served old values. The present members could never lead again.

**Cause:** an entry that all voters have is not [registered](../decisions/commit-registry.md), since every electing quorum has it. That holds only under one membership. The move was not registered either, so the copies reached the registered position.

**Fix:** changes of the membership are always registered. So is the first entry of each term, which may commit an inherited change. So are splits and merges: the former members of a shard that was merged away had the same opening.

**Test:** `TestRestoredFormerMembersElectNoLeader`, for a moved shard and a merged one.

**Cost:** each election, split, step of a merge, change of members and comparison of replicas takes one more write of the coordinators.
