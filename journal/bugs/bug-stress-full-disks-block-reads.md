# An entry that two full followers refused blocked backups

**Found by** a model testing under load.

**Symptom.** Another program filled the disks of two followers during an ingest. `backup` hung, and after a restart the shard could stay without a leader.

**Cause.** The leader admits writes until it learns of the full disks. Both followers dropped such an entry forever, and every later entry waited behind it.

**Fix.** A follower that has refused an uncommitted entry for a second, while the leader's commit index has not moved, takes it into its remaining space and half its ballast. A single full follower still lags, since the others commit without it. Discarding the entry was rejected: Raft cannot withdraw one that a follower may have stored.

**Test.** `TestFullFollowersCommitEntryThatQuorumNeeds`. Its first version only read after the fault, and passed without the fix; it now requires the commit.

**Cost.** Each such entry waits a second. A full follower that lags by more than one message of committed entries still does not catch up, so the shard needs the other two.
