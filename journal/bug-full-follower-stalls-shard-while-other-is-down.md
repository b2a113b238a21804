# A shard commits nothing while one follower is full and the other is down

**Status:** open.

**Who found it:** the model that wrote the fix in [bug-disks-large-ingest-blocks-backup.md](bug-disks-large-ingest-blocks-backup.md), as a limit of that fix.

**How it shows:** a leader admits an entry, and another program then fills one follower's disk so that the entry does not fit even in half its ballast. The other follower is down. No later entry commits, not even the safe point that a backup needs. The shard continues once that follower has space, or the other returns. No commit is lost.

**Cause:** entries are withdrawn by an election among the followers that refuse them, and one follower of two is no majority. The leader cannot vote for it, since its own log is longer.

**Weighed, and not built:**

| Option | Why not |
|---|---|
| The leader truncates its log, or votes for the shorter one | The follower that is down may have the entries, so they may be on a majority. Dropping them departs from Raft's election rule, and needs a proof of its own. |
| The follower acknowledges entries that it has not stored | A commit would be on one disk. |
| A bound on each leader's uncommitted bytes | A follower has any number of leaders, and one entry can exceed the bound. |

**Test:** `TestEntryIsWithdrawnIfOneFollowerIsFullAndTheOtherIsDown`, marked as expected to fail. It also checks that the shard continues once the follower has space. With an entry of 8 KiB instead of 512 KiB, the stall does not show.
