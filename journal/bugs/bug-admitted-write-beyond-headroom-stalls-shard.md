# An entry that fitted on no follower stalled its shard

**Who found it:** a model testing the admission controller. It was a regression of v0.4.0, which removed the withdrawal of such entries.

**How it showed:** both followers' disks filled just after the leader had admitted a write. No later entry committed, however small.

**Cause:** the followers dropped the append, and the leader cannot remove an entry.

**Fix:** a follower that has dropped appends for 3 s, while the commit index stood still, campaigns and votes although it hears the leader. The winner's log replaces the entry. The pre-vote fails unless those followers are a quorum, so a leader that still serves reads is not deposed in vain. Unlike in v0.3.0, no message and no rule of voting changes.

**Tests:** `TestShardCommitsAfterAdmittedEntryExceedsHeadroomOfBothFollowers`, and `TestLeaderServesReadsWhileOneFollowerDropsEntryAndTheOtherIsDown` for the pre-vote.

**Cost:** the shard stalls for 3 s and an election.
