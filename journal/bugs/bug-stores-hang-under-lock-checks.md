# Three stores stopped answering under lock checks

The hang itself was not reproduced. Forcing its likeliest cause shows that the bound on lock checks prevents it.

**Who found it:** a benchmark of 400 stores, [once](../decisions/fan-out.md).

**How it showed:** the three stores of the shard that had every primary row got the lock checks of 2,600 shards. They stopped answering, and stayed so without load.

**Attempt:** in virtual time, three stores had 200 abandoned transactions with a lock in each of 101 shards, and all primaries in one shard. Every lock was resolved, and meanwhile every shard answered within 1 s. Virtual time cannot show an overload of the CPU, and three stores send at most 48 checks at once. The test took 32 s, and was not kept.

**Second attempt:** all checks of one transaction share a latch, whose release wakes every waiter, so their cost might have been quadratic. It is not. Three stores in one process, in real time on 8 cores at a load average of about 220, got these concurrent checks of decided transactions from 40 clients. Each row is one run, and the CPU includes the clients.

| Transactions | Checks of each | All answered after | CPU for each check | Slowest write meanwhile |
|---|---|---|---|---|
| 2,600 | 1 | 0.07 s | 44 µs | 0.05 s |
| 1 | 2,600 | 0.25 s | 124 µs | 0.10 s |
| 1 | 6,400 | 0.55 s | 110 µs | 0.19 s |
| 7,800 | 10 | 1.5 s | 39 µs | 0.31 s |
| 30 | 2,600 | 3.3 s | 61 µs | 1.3 s |

**Likeliest cause, from the code of that time:** an overload that sustained itself. Each shard sent one check for each of its old locks, without a bound, and repeated it for as long as it held the lock. No lock could be released until the primaries' shard answered. One transaction for each of the 306 active workers makes 800,000 checks, or over 30 s of CPU at these costs, while an election times out within seconds. Today 400 stores have at most 6,400 such checks in flight, which is the third row. No deadlock was found in the path of a check.

**What limits it:** primaries are random, and `TestStoreBoundsItsUnansweredLockChecks` holds each store to 16 checks. Abandoned locks are checked again without any client, which would explain a load that outlasts the clients. A leader that stops applying entries now [hands over](bug-contracts-coordinator-disk-hang.md).

**Test of that cause:** `TestLockChecksOfAllShardsDoNotOverloadThePrimaryShard` abandons 50 transactions with a lock in each of 12 shards, and all primaries in one. An interceptor serves their checks one at a time, in 10 ms of virtual time each. No request waits for 1 s, and every lock is resolved. Without the bound, one waited for 3.3 s.
