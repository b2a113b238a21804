# One health monitor decides when leaders move

## Problem

Six conditions moved leaders, each with its own loop or path: shutdown, a full disk, a stalled store, a slow store, and a stalled and a delayed coordinator. They used four operations of `multiraft`, beside the withdrawal of entries on a full disk. Only the slow store had a backoff.

With each fsync of all three stores delayed by 1 s, no store is an outlier. The balancer's transfers then failed and were planned again after 1 s, so ingest kept getting HTTP 503.

A transfer could also elect a replica with a long backlog of applies. The target checked that only before it first became ready, and a check that timed out after 200 ms counted as passed.

## Decision

`health.Monitor` decides for one node, and `health.ClusterMonitor` compares the stores. Both are functions of samples and a time, and share one backoff. `multiraft` has `TransferLeadership` and `ForceElections`. Every transfer, also that of a move, first asks its target whether it has applied the leader's commit index. The index is fixed at the start of the attempt, since a follower under load never has the latest one.

## Equally slow disks

Real processes on a busy machine, with 1 s added to each fsync of the stores, and one store killed once. The figures are from 90 to 180 s after the fault. Each entry is one run.

| Version | Failed ingests | Leader changes |
|---|---|---|
| e3957db | 5 of 14 | 12 |
| A backoff for the target of a slow transfer | 2 of 32 | 2 |
| No backoff in the balancer; an election timeout that grows with the fsync | 0 of 32 | 13 |
| That timeout, and a backoff for all stores of the shard (chosen) | 0 of 35, 41 and 44 | 3, 3 and 2 |

- A backoff for only the target gave each store one attempt, at any time. `TestLeadersSettleWhileAllStoreDisksAreSlow` failed in 5 of 20 runs. It passes 20 of 20 now, and none of 6 without the backoff.
- The first election timeout used only the last completed fsync. A voter whose first slow fsync was still pending then campaigned against the target: `TestTransferTakesOneTermWhileAllStoreDisksAreSlow` failed in 18 of 20 runs, and in none once the pending write counted.
- Suspending all balancing while the median delay is high was not built. An overload also raises that delay, and balancing may be its remedy.

**Cost.** After one transfer of 2 s, the leaders of those stores stay uneven for 2 minutes. A transfer starts up to a heartbeat later, when its target has learned of the last commit; the leader serves meanwhile.

## A slow leading coordinator

Every commit now waits for that leader's fsync and round trip. Fsyncs of 150 ms moved no leader in 6 of 6 runs in virtual time, since only writes pending for 200 ms counted. The limits are now 50 ms, and 200 instead of 500 ms for the round trip. The 500 ms had kept a slow disk and a slow link from passing the leadership back and forth, which the backoff now bounds.

The first target of a transfer briefly varied with the term, so that two slow coordinators of six could not alternate. That was unnecessary: `TestCoordinatorLeadershipSettlesWithSeveralSlowDisks` passes 25 of 25 runs with the fixed order, since a slow target is the last to apply the commit index.

## An overloaded copyset

On 30 stores with cold data, f515d7b3 fell to half its rate during a zone's outage, and had not recovered 12 minutes after the zone returned. One copyset had 13% of the pages and two hot shards of the ranking stage. Two of its stores, on machines with much steal time, reported peaks of 100 to 200 ms whenever they led, and were marked slow in turn for ever longer. The third led all twelve shards at 2.8 cores, while the median store used 0.8.

The limit of a third of all stores did not prevent that, since a shard has only three. Since 7aa50ce7 a moderate delay makes no store slow beside a slow follower. That follower is released instead, and both are exempt from moderate delays for 2 to 16 minutes. This has a unit test, and restores even leaders; it gives such a copyset no capacity.

## Limits

Raft's own elections and forced ones compare logs, not applied indexes. They can elect a replica that still has entries to apply.

The code did not shrink. With the samples, the backoffs and the check of the target, it grew by about 150 lines without comments and imports.

Two known issues remained. In five runs of its test, `queued-link-delays-takeover` still had its last timeout after 9.1 to 11.2 s, and was [fixed later](../bugs/bug-queued-link-delays-takeover.md). In `delayed-only-quorum-stops-oracle` no peer is faster, so the monitor has no move to make.
