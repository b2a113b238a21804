# A backup hung if two followers' disks filled during a large ingest

**Who found it:** a model testing the fix in [bug-stress-full-disks-block-reads.md](bug-stress-full-disks-block-reads.md).

**How it showed:** another program left 9 MiB on both followers' disks while 60 pages of 0.9 MiB were uploaded. About 25 uploads got 504, and `backup` did not end within 25 s. Page queries succeeded. With 6 pages, the backup took under a second.

**Cause:** a follower takes the entries that a quorum needs only into its free space and half its ballast. Nothing bounds a leader's uncommitted entries to that size, and every later entry waited behind them.

**Fix:** the entries are withdrawn by an election. A follower tells its leader of each append that it drops. Once the commit index has stood still for 3 s and those followers are a majority, the leader has the one with the longest log campaign. They elect it without the leader's vote, and its log replaces the entries. The clients repeat their writes, and get 429. An append of up to 128 KiB that a quorum needs may also use the other half of the ballast, since it may release locks, and the next leader would propose it again.

| Rejected | Why |
|---|---|
| Bounding each leader's uncommitted bytes | A follower has any number of leaders, one entry can exceed the bound, and the bound would slow every healthy cluster. |
| A campaign that the follower starts by itself | With the other follower down, it would depose a leader that still serves reads. |

**Tests:** `TestEntryThatNoQuorumCanStoreIsWithdrawn` and `TestFullFollowersCommitAdmittedEntriesBeyondHalfTheBallast`. In the original case, 20 uploads now got 200 and 40 got 429, and the backup took under a second.

**Cost:** one more Raft message, and a shard stalls for 3 s and an election. With one follower full and the other down, the election also needs [the vote of the leader](bug-full-follower-stalls-shard-while-other-is-down.md).
