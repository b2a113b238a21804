# A backup hangs if two followers' disks fill during a large ingest (open)

**Who found it:** a model testing the fix in [bug-stress-full-disks-block-reads.md](bug-stress-full-disks-block-reads.md).

**How it showed:** another program left 9 MiB on both followers' disks while 60 pages of 0.9 MiB were uploaded. About 25 uploads got 504, and `backup` did not end within 25 s. Page queries succeeded. With 6 pages, the backup took under a second.

**Cause, from the code:** a follower takes the entries that a quorum needs only into its free space and half its ballast. Nothing bounds a leader's uncommitted entries to that size. The other follower lags by then, and refuses the committed entries that it lacks.

**Fix:** none was attempted, since no time was left to test one. To try: bound the uncommitted bytes of a store's leaders by that space, and let the lagging follower catch up.

**Test:** `TestFullFollowersCommitAdmittedEntriesBeyondHalfTheBallast`, marked as `admitted-entries-exceed-ballast`. It starts with that space used up.
