# Idle shards, probes and failover

All figures are from a 32-core AMD EPYC VM that other work kept busy (load average 20 to 150). A context switch cost about 60 µs of CPU there. Two versions that are compared ran at the same time, unless stated.

## Problem

20,000 shards on 400 stores must cost under 5% of a core per store. `bench idle-shards --stores 12` (150 replicas each) measured 16.7%: every shard ran a ReadIndex round ten times a second.

## Probes

The usual design agrees on quiescence: the leader announces it, each pair of nodes keeps the set of their quiescent groups, and one message confirms the whole set. A confirmation is then safe only if every change of term or restart has invalidated the set in time. It was not built.

A probe instead lists every group, five integers each, and the reply repeats those that still hold. That is ReadIndex with a cheaper encoding, so it needs no new argument, and each replica becomes quiescent by itself. The cost stays linear in shards, at about 2% of a core per 1,000 replicas: 3 stores with 3,010 replicas each take 8.0%, or 12.7% while polled.

| Step | Per store | Coordinators' leader |
|---|---|---|
| Before (30ec189), 12 stores, one run | 16.7% | 21.4% |
| Probes and quiescence (25002aa), 12 stores, one later run | 9.0% | 22.3% |
| All steps, 24 stores, three runs | 2.3, 2.1, 1.9% | 5.5, 6.1, 5.1% |
| The same, polled, so with a round every 100 ms | 3.6, 3.4, 3.3% | 7.9, 8.9, 7.8% |
| All steps but the alignment of rounds | 2.9, 3.2, 3.2% | 11.6, 11.9, 11.2% |

The guess that shards were the whole cost was wrong. After probes, a store's profile was system calls and the scheduler: 1,000 context switches a second, about nine per message. So the later steps remove wake-ups: slower rounds in an idle store, a quorum from few peers, and all rounds and heartbeats at the same instants. Maintaining idle shards once a second and caching the list of leaders addressed 13% of a profile; it was not measured alone.

## Full size

`GOMAXPROCS=4 cutwater bench idle-shards --stores 400 --duration 30s --gc-retention 10m`, one run, on 22 cores that were saturated throughout. The data was on tmpfs: a first attempt on the one disk was abandoned, with log writes at 300 to 800 ms.

| 20,010 shards, 14.2 peers per store | |
|---|---|
| CPU per store; the busiest; the coordinators' leader | 2.5%; 5.1%; 18% |
| Elections while idle | 0 |
| Restart of one store | 6.1 s, 183 new terms |
| Restart of everything | 13.3 s, 1.5 new terms per shard, no move |

A saturated machine sleeps less and delays rounds, so these CPU figures may be low, and the times high: polling changed nothing (2.5%). With 48 stores the restarts took 1.9 s and 1.4 s, at 1.07 terms per shard. No garbage collection round fell into these runs. With one every 1.9 s, 40 times the default rate, 24 stores took 5.6% each.

On 16 separate machines ([figures](../measurements/figures-of-5ddd1e8.md#idle-shards)) the scenario never got past its splits: 341 shards stayed without a leader in the coordinator's status, although they served requests. The balancer lists the shards and then deletes the reports of unlisted ones, and a shard that entered the map in between lost its report. An idle leader reports only once. `6c3f710` fixes that, with a unit test. The figures were taken with separate scripts on the cluster that the scenario left, and the scenario was not run there again.

## Messages of a write

Raft announces each commit with an empty append, which is answered: eight messages per entry instead of four. Followers serve no reads, so the next append or probe can carry it. Splits, merges, checksums and membership changes still announce it at once. `bench --rate 300 --query-rate 0 --preload 2000 --duration 15s`, three seeds:

| | Store CPU per change, µs | TCP segments per change |
|---|---|---|
| Announced | 3,973, 4,784, 5,633 | 19.5, 25.1, 18.9 |
| Carried later | 3,709, 4,229, 5,231 | 16.3, 19.4, 16.1 |

Holding back the leader's unsynced write of the commit index until the next append did not help (4,478, 4,089, 4,656 µs against 4,493, 4,036, 5,187, the last pair with different batching), and was dropped.

## Failover

Raft's followers time out after a random 1 to 2 s, so a store's outage is that of its unluckiest group, and twice that after a split vote. Followers now time out after 1.2 s and campaign in a fixed order. With 4 stores and 400 shards, every shard served again after 1.24, 1.31 and 1.21 s, against 1.66, 1.61 and 1.61 s. The price is that a leader that stalls for 1.2 s loses all its shards, not some.

Killing one of three failure domains (8 of 24 stores, 1,210 empty shards, one run): all shards served after 1.4 s, 473 leaders changed where 403 had died, and no snapshot was sent before the dead-store timeout. Repair then sent exactly 1,210, with the coordinator at 0.2 cores on average.

## Shard lookups

A client asked the coordinator for 256 shards whenever all members of a shard had refused it, up to ten times a second per shard during an election. It now asks for 16, and not at all for 3 s if a member describes the shard as the client does: 0 lookups in 15 refusals instead of 5.

1,000 new clients that each fetch a whole map of 2,010 shards take 1.2 to 1.8 s and 3.5 CPU-seconds of the coordinators. That extrapolates to 35 CPU-seconds for 20,000 shards, once. Clients fetch only the ranges that they use, so nothing was changed.

## Guards

Removing any one of these fails a test in `internal/multiraft/quiescence_test.go`, which runs three hosts on a virtual clock.

| Guard | Test |
|---|---|
| A reply counts only for its round or an earlier one, and its term | `TestReplyToEarlierProbeConfirmsNothing` |
| A follower answers only if recovered and in the term; any input ends its quiescence | `TestFollowerThatMayHaveVotedConfirmsNoProbe` |
| A confirmation waits for the commit index | `TestConfirmationWaitsForCommittedEntries` |
| A probe commits only what the follower acknowledged; a returning follower wakes the leader | `TestLaggingFollowerEndsQuiescenceWhenItAnswers` |
| No commit index between two voters | `TestProbeCarriesNoCommitIndexBetweenTwoVoters` |
| Learners confirm nothing | `TestLearnerIsNoPartOfQuorum` |
| Quiescent followers time out, in order | `TestQuiescentGroupFailsOverInOneTerm` |
| A quiescent leader checks its quorum | `TestQuiescentLeaderStepsDownWithoutQuorum` |
| Appends have their own connection | `TestBlockedAppendsDelayNoHeartbeatOrConfirmation` |
