# One large commit leaves its shard without a leader

**Who found it:** a model testing clients' histories.

**How it showed:** after one transaction of 4,000,000 observed rows (32 MB), no read of the shard succeeded for 400 s, in which its leader changed 1,418 times.

**Cause:** a leader that applies nothing for 3 s hands over, to escape a hung disk. That time included work in memory whose size is that of the transaction: releasing its locks, queueing its notifications, copying them for a checkpoint, and loading them in a new leader. Each successor repeated the load, so none lasted long enough to spill. The same time counted toward the verdict that a store is slow.

**Fix:** the stall timer is suspended during that work (`Group.SuspendStallTimer`), and while the apply goroutine waits for the leader's mutex, which the planning of a spill holds for seconds. None of these sections does I/O, so waits for the log, a flush or a split's files still count. A replica also builds no leader for a term that has already ended.

| Attempt | Handovers | Longest time without a read |
|---|---|---|
| Suspend only for the load, the leader's updates and checkpoints | 10 | over 90 s |
| Also skip ended terms | 9 | 46 s |
| Also suspend for the release, a split's new writer and the results of proposals | 0 and 0 | 37 s and 15 s |

The machine was shared, with a load average of 50 to 100 on 32 cores. In the first attempt, the release alone stalled all replicas. They passed the leadership around, and each term left one more load in an apply queue. A stall timeout that doubles with each term was not tried: it needs several useless loads first, and delays the escape from a disk that hangs repeatedly.

An unobserved transaction of 15,000,000 rows (120 MB) now commits. In one run it still caused one handover in each of 5 shards, and 13 s without a read.

**Tests:** `TestLeaderIsNotStalledDuringBecomeLeader`, `TestLeaderIsNotStalledWhileItsMutexDelaysAnApply`, `TestLeaderOfEndedTermIsNotBuilt`. The other suspensions were checked on real processes only.

**Cost:** a leader whose disk hangs during such work hands over that much later.

**Still open:** `large-commit-exceeds-notification-memory`. The shard serves nothing while it does this work, and the leader reached 3.2 GiB. Spilling during the release would bound both, but changes what a log entry does on every replica, and needs a read of each row's earlier record, which an apply never makes. Refusing the transaction would lower a documented limit.

**Closed later** by [the admission controller](../decisions/admission.md), which rejects such a transaction after all: `TestTransactionWhoseNotificationsExceedTheirMemoryIsRejected`.
