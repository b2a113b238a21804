# Read locks

## Problem

Snapshot isolation allows write skew, and an application had no way to prevent it but to rewrite the cell that it read. That makes all readers conflict with each other, and notifies the cell's observers.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Validate at the commit, and forget the lock afterwards | It is serializable if *every* transaction locks what it reads. But the usual case is a parent and its children: the deleter of the parent scans the children, and cannot lock one that does not exist yet. It must conflict with a read lock that committed after its start, so the lock has to outlive its transaction. |
| Remember committed read locks only in the leader's history, with one replicated high-water mark | After a failover, and for any transaction older than the 3 to 6 s of history, every write to a shard with recent read locks would abort. A long transaction would never commit. |
| **A tombstone in a family of its own** | Chosen. Garbage collection already drops a tombstone at the safe point, and the fence already refuses the writers that could still need it. Splits, merges and snapshots carry it as any other key. |

The shard's state has the greatest commit timestamp of a read lock. A writer that started later skips both the second history lookup and the second seek, and a shard without held read locks skips the lookup of readers.

One difference from writes was easy to miss: readers of a cell are released in any order, so the history must keep the greatest timestamp, not the last.

## Cost to other transactions

User CPU time of hashing, admitting and removing a lock without read locks, in a throwaway benchmark of `admitLock`. The builds ran alternately, three times each, on a machine with a load average of 160 on 32 cores.

| Cells | Before (b5d7680) | After (65ae237) |
|---|---|---|
| 1 | 859, 755, 748 ns | 667, 751, 816 ns |
| 1,000, per cell | 61, 103, 83 ns | 86, 91, 70 ns |

No difference shows through that noise. The log and the runs get no further byte.

## Guards

Each of these was removed in turn, and a test in `test/protocol/read_lock_test.go` failed: writers check held read locks; readers check write locks; the history check; the engine check; the greatest timestamp in the history; the high-water mark through a merge; the choice of the primary.

The fault harness and the Spin models take no read locks.
