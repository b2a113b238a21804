# Checks of the new recovery, the replacement of damaged replicas, and `up` on a full disk

A model that wrote none of these changes read them, and forced the cases below. Unless noted, they ran in test clusters in virtual time.

## The replacement of a damaged replica from one peer (8f517919)

No loss or wrong answer was found. No case ran on separate processes.

| Case | Result |
|---|---|
| Only the damaged replica's log and a stopped store have a commit | The commit is served. |
| The damaged disk is also old, the source lacks a commit, and its holder is down | No answer, also after a restart, until the holder returns |
| A power loss at each of 47 syncs, while a merged replica replaces a damaged and a frozen one | All rows each time. The check took 77 s, so it is no test. |
| Both halves of a split share the damaged file, and one peer is down | **The store exited.** It replaced the right half, and so skipped the second attempt that the left one needed. Fixed. |

A source that stalls during the transfer was not tested; the transfer has a timeout.

## The tests that 7afaa4c9 removed

`TestRepairNotifiesInheritedPageBehindOlderLock` had lost its assertion of zero corrections. The failure was no wrong answer. The new cluster refuses the renewals of the inherited lock, so the lock expired, and the verification found and corrected the lost notification. But the test then no longer needed `notifyInheritedPages`. It now expects zero corrections with a renewed lock, which fails without that function, and one with an expired lock.

The removed tests were compared with the new ones by name, and about 20 of them by their code. These triggers still apply, and had no replacement. Each now has a test in `test/replication/recovery`.

| Trigger | Promise | Result |
|---|---|---|
| A timestamp that follows the recovered copy | It is refused. | **[Wrong answer](../bugs/bug-recovery-from-copy-serves-lost-timestamps.md),** also on separate processes. Fixed. |
| One, two or three former directories of coordinators return | They change nothing. | Kept. With all three, the stores exit. |
| A former coordinator keeps running, with its client | No stale snapshot | Kept |
| A replaced store and its successor have one name | Neither displaces the other. | Kept |
| A store returns to its planned directory while a commit's holder is down | No leader lacks the commit. | Kept |
| A store has missed the timestamps of a clock that was ahead, and another is lost | Timestamps rise. | Kept |
| Copies of different ages around two splits, and a current store | Each row is the newest. | Kept |

These still have no replacement:

- A store is renamed to a name in use, around a recovery.
- A replaced store that was not inspected returns beside its successor. Only other directories test that refusal by cluster ID.
- A recovery has only the copy of a former sole voter, which names no other store. The plan counts that as a quorum, as the manual says.
- Two recoveries from the same copies while the clock is behind. Their histories start at different timestamps, but the later one may be the lower.

The other removed tests check surveys, fences, generations and counts of stores, which no longer exist.

## `up` on a full disk (757cf300)

On separate processes, with one store on a loop device of 1,200 MiB, another program took all blocks that it could allocate before each of three starts. One start followed SIGKILL. All three served the right count, on both ext4 and XFS. Inodes were not exhausted separately.
