# Fault testing

## The problem

The deterministic tests force interleavings that someone thought of. The promises also have to hold for those that nobody did, on real processes and under load. The harness in `test/faults` was written from the promises and the doc comments, by an author other than that of the storage layers. [docs/internals/testing.md](../../docs/internals/testing.md#fault-tests) describes it.

All runs below were on a 32-core VM that other work kept at a load average of 50 to 200, so they say nothing about speed.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How to check isolation | Rebuild the multi-version map from the committed writes, and compare every read with it. | Timestamps give each read one correct result. A search for a serial order, as in Porcupine, costs more and checks less. |
| Transactions whose client died | Each writes a receipt cell, and the final scan settles it. | Treating them as "either" would excuse a partial commit. The same mechanism gives the outcomes of observer runs, which the API does not report. |
| Exactly-once observers | The observers write only counters and receipts. | An observer that writes a derived cell conflicts with its duplicate on that cell, and would hide a missing ack. |
| Where to inject network faults | At the server: a listener wrapper for bytes, interceptors for messages. | A TCP proxy cannot duplicate or reorder a request, and blocking one direction of a connection stops both. The gateway takes no dial options. |
| Ports | The harness binds each port without listening, and the node listens with `SO_REUSEADDR`. | A released port could go to a parallel run. A listener kept open would make a dead node look like a paused one. |
| Event totals | Each store saves the counts of its heartbeats. | The coordinator forgets them at each restart of a store. |

## Defects found

No run of the unmodified system returned a wrong answer or lost an acknowledged write. All five defects cost availability; the first could also have served another cluster's timestamps. Defects 2 to 5 have tests in `test/replication/restart_during_move_test.go`, each of which hung before its fix.

**1. A coordinator served from another cluster's disk** (seeds 5 and 12 of the first schedule). The disk came from a cluster with one coordinator, so it was a quorum by itself and elected itself. A store that restarted reached it first, was told that its own directory was foreign, and exited. Fix: a coordinator starts its replica only once a majority of the configured addresses report its cluster ID, and exits if a majority report another. A deterministic test found this at the same time.

**2. A restarted replica waited for ever for a removed peer** (seed 54). It restarted in the middle of a move, with four voters. Two peers answered its recovery query; the third was partitioned from it, and was then removed. Peers that had answered as recovered were never asked again, so it never learned the new membership. The shard kept serving with two working replicas, and the status showed three. Fix: every peer is asked until the round completes.

**3. A shard never elected a leader again** (seed 42). All nodes were killed just after a move, and the new member's disk was rolled back to before it had the replica. One survivor lagged. The other began its recovery round with the membership in its engine, then replayed the move from its log, but the round took newer memberships only from replies. It waited for the removed replica. Fix: the round also adopts the replica's own membership.

**4. A power loss after a move left the shard without a leader** (found by reading the code for 3; SIGKILL cannot show it). The commit index is not synced. So the removed replica, which destroys itself durably, can be the only one to know that its removal was committed, and it stayed silent while the three others waited for it. It cannot simply answer "absent": two stale replicas could then form a quorum of a membership that it has forgotten acknowledging entries in. Fix: its tombstone keeps the membership that removed it, and it answers with that.

**5. A removed replica was never destroyed** (seed 1 of the second schedule; a regression from fixes 2 and 4). A replica was removed before it had caught up, and went on sending recovery queries. The replies of its former leader counted as contact with a leader, so its store never reported it as leaderless. Its range, from before a split, then blocked every snapshot of the new right shard. Fix: recovery messages do not make their sender active.

## Can the checks fail?

`history/check_test.go` modifies a valid history in 36 ways, and requires exactly the expected anomalies for each. For the whole harness, one guard at a time was removed with `go build -overlay`, in runs of 60 s.

| Guard removed | Failing runs | Caught by |
|---|---|---|
| A new leader's conflict history starts at the shard's greatest timestamp | 2 of 2 | `snapshot_read`, `counter_sum`, `bank_total`; in the other run the final export never succeeded, which was not diagnosed |
| Locks hold back the stable timestamp | 2 of 2 | `snapshot_read`, `counter_sum`, `bank_total`, `exactly_once`, `watermark`, `verify`, `export`, `final_views`, `unexpected_error` |
| Clearing a notification keeps newer ones | 2 of 2 | `watermark`, `verify`, `final_views` |
| A strong observer writes its ack | 2 of 2 | `exactly_once` |
| A read below the safe point is refused | 1 of 2 | `counter_sum` |
| The oracle confirms its leadership | 0 of 2, then 1 of 2 | `timestamp_order`, `watermark` |
| A read confirms its leadership | 0 of 2, then 3 of 8 | `snapshot_read`, `counter_sum`, `bank_total` |
| A restarted replica recovers before it votes | 0 of 2, then 1 of 2 | No progress: two replicas of a shard had one ID |

The first schedule drew its faults independently, and missed the last three. The wrong guess was that partitions and pauses would produce a deposed leader with clients by themselves. They hardly do: a partitioned leader steps down about as fast as its successor is elected, and clients leave a paused one after 1.5 s. The second schedule adds the two combinations that the documentation lists, and gave the figures after "then".

## The change feed

The consumer pins nothing, since a pin would hold back the garbage collection that the other checks need. With a retention of 3 s it still had to export again only twice in seeds 1 to 4, and never in seeds 21 to 28, which checked 1,550 batches and 282 exports. Those seeds and 11 to 18 all passed.

| Feed broken on purpose | Failing runs of 60 s | Caught by |
|---|---|---|
| The scan waits for no lock | 2 of 2 | `feed_batch`, `feed_export`, `unexpected_error` |
| The scan skips all but a memtable's last chunk | 2 of 2 | The same |
| One checkpoint in twenty is refused | 2 of 2 | `feed_retention` |
| Clusters come in random order | 1 of 2, then 4 of 4 | `unexpected_error`. The consumer first reconnected at a fixed line, and now before a checkpoint. |
| The scan drops the rows beyond a shard that has split | 1 of 6 | `feed_export`; always by `TestScanChangesFollowsSplitThatClientHasNotSeen`, which this miss prompted |
| Neither the gateway nor the store refuses an old checkpoint | 0 of 6 | Only by `TestChangeScanFromBelowSafePointFails`: the consumer is rarely that far behind. |

### Read locks, backfills and backups

These checks came later, and were tried in runs of 30 s. The first three faults were in one binary.

| Fault | Failing runs | Caught by |
|---|---|---|
| A leader does not remember committed read locks | 2 of 2 | `read_lock`, 23 and 37 times |
| Each step of a backfill omits its first row | 2 of 2 | `queue_totals` |
| A backup reads at its first snapshot, not its second | 2 of 2 | `restored_read` |
| A restore imports no notification | 2 of 2 | `restored_views`; `restored_queue_totals` in one run |

A backfill of the existing tables would have shown little: their rows change every few seconds, which repairs a missed one. Hence the items, which are written once.

The first version took the backup through the cluster's gateway. Its pin outlives the backup by a minute, so garbage collection stood still for the second half of the faults, and a seed took up to 134 s. With a gateway that stops after the backup, seeds took 78 to 81 s on a machine with a load average above 100, and one of the earlier harness took 86 s. The restore and its checks take about 2 s, beside the faults.

## Campaigns

| Schedule | Seeds of 60 s | Failed |
|---|---|---|
| First | 1 to 32 | 5 and 12 (defect 1) |
| First, after fix 1 | 33 to 64 | 42 and 54 (defects 3 and 2) |
| First, after fixes 2 to 4 | 5, 12, 42, 54 | None |
| Second | 1 to 15 | None |
| Second, again | 1 to 27, then stopped | 1 (defect 5) |
| Second, after fix 5 (commit 8ff9b36) | 1 to 48 | None |

The last campaign injected 1,568 faults, 28 to 42 a run. The stores counted 178,311 commits, 1,253 rollbacks and 5,025 roll-forwards by resolvers, 1,824 splits, 949 merges, 4,871 moves, 5,312 snapshots and 2,243 collections. The checker evaluated 170,882 cell reads, 43,111 counter reads, 499,644 timestamps and 45,761 watermarks, and held 1,692 undetermined transactions and 1,047 of killed clients to their settled outcomes. With 8 runs at once it took 7 min 50 s, and each run used about 1.7 cores.

## The campaigns on the tuned code

Seeds 1001 to 1200 ran for 60 s each, three at a time on each of 25 8-core VMs.

**The first campaign passed 197.** Seeds 1032, 1082 and 1084 each reported one shard whose replicas differed, and equal replicas at every later comparison. The data was right, and `verify --replicas` was wrong. A repeated request had put the checksum command in the log twice, and a replica that missed the first hashed a later state. `TestRepeatedChecksumCommandReportsNoMismatch` reproduces that with a restart. A checksum now carries its log index, and the comparison is repeated if those differ.

A review of the changes since the baseline reproduced two more defects, which the harness cannot reach:

- A store whose log had lost its end did not start if its engine named a lock record in that part. That replica is now rebuilt from a snapshot.
- With one replica, the voter being removed could win an election, commit its own removal and destroy itself, leaving no quorum. Its node now tells the other voter.

It also found five tests that had become less strict, two of them shortened after timeouts on an overloaded machine. All five were restored.

**The second campaign, with the same seeds and limits, passed all 200.** It had 6,726 faults and 890,012 commits.

The run on separate machines was made twice, before the last engine settings and after the last fix. Both passed; the first had 17 faults and 170,000 changes.

## After the new engine

The storage engine, Raft quiescence, timestamp relays, shared Raft entries and the workers' assignment all changed after d70688c. So an author of none of them repeated the checks.

**The campaign** (2f9ed4d) passed seeds 1001 to 1200 at the first attempt, with the same limits, in 16 minutes on one 32-core VM. The slowest seed took 90 s. It had 6,741 faults and 1,085,717 commits. Twenty other seeds had passed on 2-core VMs at b8b8065.

**Separate machines** (5831321) passed at the first attempt. It precedes three changes that only the campaign covers: ec5e618, 2c05b78 and 9fde052. The earlier runs used `ingest`, whose retries hide what the gateway answered, so this one used an HTTP client that records each response. Its figures are in [docs/internals/testing.md](../measurements/fault-campaigns.md#separate-machines). After the last power loss alone the stores counted 99 collections, 21 splits, 22 moves and 28 snapshots. No ingest request failed: the gateways held each until its shards were back.

**A million changes** (5831321). The first attempt ran both tests at once, and filled the 24 GB disk; the stores exited with "no space left on device". Each passed on a disk of its own.

**Data larger than memory** (5831321, 8-core VMs, one run each). The command was `cutwater bench --memory 256MiB --preload 780000 --rate 2000`, with the three stores in one memory cgroup, which counts their page cache. The directories held 11.0 to 12.6 GiB during the measurement, at least 4.4 times the cap.

| | Cap of 2.5 GiB | No cap |
|---|---|---|
| Preload | 124 s | 78 s |
| Changes per second | 1,993 | 1,994 |
| Freshness p99 | 295 ms | 278 ms |
| Count query p99 | 6.2 ms | 4.7 ms |
| Inlinks query p99 | 7.1 ms | 5.2 ms |
| Changes per CPU-second | 560 | 646 |
| `verify` of 36.9 million links, which passed | 49 s | 39 s |

The first attempt put all nine nodes and the load generator under 3 GiB, and the kernel killed nodes 58 times in under three minutes. `--memory` bounds only a store's engine: during the preload a store had about 570 MB resident, a worker up to 930 MB and the gateway 440 MB, 4 GB in all. With `GOMEMLIMIT=450MiB` they got through the preload under 4 GiB. That run was stopped, because the data shrinks by about 40% after a preload, to less than four times that cap.

**Changed tests.** The fault harness's limits, schedule and checks are unchanged; even seeds now also use relays. Of the other changes to existing tests, these could have weakened one:

| Test | Change | Judgement |
|---|---|---|
| `TestBalancesCounts` | Replica counts may differ from the mean by a quarter, up to 10, instead of 5%. | Looser. It follows a deliberate trade for fewer peers (a8621be), and guards no promise. The bound comes from the planner's own function, so the test would not notice a wider one. |
| The placement simulator | Limits the cost of a store's incoming moves, not their number. | Equal for large shards, and looser by design for small ones. |
| `TestMergeAbortsWhileFreezeIsNotDurable` | Blocks the catalog's fsync, not a table's. | As strict. With `confirmFreeze` not waiting for its checkpoint, it failed in 3 of 5 runs and did not end within 12 s in the others. Unmodified, it passed 5 of 5. |
| `TestExportWritesEveryFileAtOneSnapshot` | Ignores the order of rows. | Right: exports promise none. |
| `TestKillScenariosPass` | Accepts any worker as the victim. | Right: the scenario now kills the active one. |
| `TestCollectionKeepsEveryAnswerAfterEachCommand` and two more | Removed. | Collection has no commands any more. It installs one file atomically, which `internal/store/compaction_test.go` covers. |
| Tests of the write buffer and of Pebble's comparer | Removed with that code. | |

## After the change feed, backups and TLS

An author of none of the code repeated the checks. The harness's limits and seeds were unchanged, and it ran three seeds at once on each of 25 8-core VMs. That keeps a VM about 86% busy, at a load average of 16 to 36.

**The first campaign (03af4a5) passed 199 of 200.** Seed 1153 failed in the step that repairs the stores: one lost disk had left a shard without a leader for good.

1. A move had given the shard four voters, with replica IDs 2, 7, 8 and 9.
2. Leader 2 committed the removal of 7, which applied it and destroyed itself.
3. Messages were being lost, and the commit index had reached neither 8 nor 9 when the disk of 2 was lost, 10 ms later.
4. Both had the entry, but needed three of four votes. They sent pre-votes until the run ended.

The tombstone of 7 answers a pre-vote with the committed membership, but only a group of two voters acted on that. 9c5ca8b extends it to any group; [replication.md](replication.md) has the reasoning. The window is milliseconds wide, and earlier campaigns had passed this seed. So the evidence for the fix is `TestSurvivorsLearnOfRemovalThatLostLeaderCommitted`, and not that the seed passes now.

**The second campaign (9c5ca8b) passed all 200**, in under five minutes. The slowest seed took 105 s. It had 6,741 faults and 1,085,717 commits.

**Separate machines**, now with TLS and tokens, passed on both commits with the same 15 faults. On 03af4a5, 44 requests got 503 and the longest time between acknowledgements was 10.4 s; on 9c5ca8b, 47 and 11.5 s. To show that the checks can fail, a copy of the first record was given a wrong count, an old page version and a low commit timestamp, and an export lost three pages. Each was reported.

**A million changes** passed on both commits, in 308 and 400 s, and in 338 and 396 s. The VMs lack the Go modules, so the tests ran the profile-optimized binary instead of building their own.

**Benchmarks on the same VMs** (03af4a5) had two results that concern the method:

- None of 76 saturated runs stalled. The longest took 148 s from start to exit. One other run never started: these VMs have ephemeral ports from 16384 to 32767, which overlap the range that `bench` draws its ports from, and a store found its ports in use.
- The order of runs matters there. With clear text first, TLS used 5 to 11% *less* CPU in all three pairs; with TLS first, 14 to 18% more. Touching 20 GiB took 68 s, and 31 s directly afterwards, so the likely cause is that the host takes back a VM's free memory. My first guess, that only a fresh VM's first run is slow, was wrong: a later repeat was as slow. Alternating is not enough on such a machine; the order has to be reversed too.

## With sustained faults

On 962c488, seed 1185 made no progress during `slow_link`. [partial-partitions.md](partial-partitions.md#an-export-on-a-slow-link) has the likely cause. On b2b92e8 all 201 seeds passed; the totals are in [docs/internals/testing.md](../measurements/fault-campaigns.md).
