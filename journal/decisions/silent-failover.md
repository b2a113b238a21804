# The failover of a silent store or zone

## Problem

A killed process closes its connections, and its leaders are replaced in 0.1 to 0.2 s. A paused or disconnected one is only silent, and freshness then exceeded 2 s. [Claims now survive elections](claims-across-leaders.md), so a shorter failover was no longer a risk in itself.

## Where the time goes

Twelve stores in three zones, three coordinators and three workers ran on 16 cores, with 5,000 changes a second, links of 2 ms and fsyncs of 1 ms. A temporary log line marked each step. The times are seconds after SIGSTOP, of the first and the last shard. Each column is one run, and freshness was 0.64 s at p99 without a fault.

| Step | One store | A zone | The oracle's zone | The same, with a worker |
|---|---|---|---|---|
| Followers time out | 1.13 | 1.06 to 1.19 | 1.08 to 1.17 | 1.08 to 1.18 |
| The coordinators have a leader | | | 1.18 | 1.35 |
| Candidacies are sent | 1.14 to 1.24 | 1.12 to 1.26 | 1.13 to 1.25 | 1.16 to 1.26 |
| Clients leave the silent store | 1.22 to 1.47 | 1.27 to 2.02 | 1.43 to 1.68 | 1.42 to 1.92 |
| Peak freshness | 2.18 | 2.28 | 2.73 | 2.63 |
| Peak freshness after SIGCONT | 0.68 | 0.84 | 1.24 | 1.11 |

From a candidacy to a ready leader took about 0.06 s. After SIGKILL, no peak exceeded 1.3 s, at the fault or at the return.

So the longest phase is the leader timeout, and the next is the clients' check for overdue requests, every 250 ms, which a request often needed twice.

## Changes

| Change | Gain |
|---|---|
| An announcement redirects the pending requests at once. | Clients leave within 10 ms of a new leader's start, instead of up to 0.7 s later. |
| A follower whose lease has expired grants a pre-vote just before its own timeout. | Up to one tick of 100 ms |
| A follower with the longer log campaigns when it rejects a pre-vote. | 400 ms, for a shard whose first follower lacks an entry. These runs had no clear case, but a zone of 400 stores leads thousands of shards, and the last one counts. |

Together they lower the peak by about 0.2 s. The table has the median and the range of six clusters for each version, in three alternating runs of 898d112b without and with 3bda1c2a. The host took much more CPU from two of the runs without it, which explains the highest figures. All passed `verify`.

| Peak freshness, s | Without | With |
|---|---|---|
| One store | 2.07 (0.78 to 2.75) | 1.89 (1.74 to 2.09) |
| A zone | 2.31 (2.23 to 2.80) | 2.06 (1.91 to 2.20) |
| The oracle's zone | 2.56 (2.23 to 5.07) | 2.30 (2.06 to 2.54) |

Added to 3fb35bb0, the same changes gained nothing measurable in three alternating runs: the medians for the oracle's zone were 2.53 and 2.50 s. There a worker's round still waited 500 ms for the claim from a silent store.

## The leader timeout stays at 1.2 s

It must exceed a pause of 800 ms and the interval between two heartbeats, which is 300 to 400 ms for an idle shard. Heartbeats every 100 ms would allow 1 s, but saturated stores have [ticks that are 500 ms late](busy-stores.md). A timeout of 0.3 s had changed leaders 340 times in 40 s of such pauses. With the changes above, 20 s of them changed two leaders, and no transaction failed.

| Not built | Why |
|---|---|
| A shorter timeout while several stores of one zone are silent, which no pause explains | It could gain 0.7 s. But a follower has only one or two peers in a zone, and the coordinators' leader may be in that zone. |
| Inherited locks expire after 1 s instead of 1.5 s | It gains 0.5 s if the zone has an active worker. But every planned transfer would make the transactions of a saturated store depend on one timely renewal. |

## A paused relay

Its clients waited 200 ms for each timestamp and commit registration, and then asked the coordinators. A request now also goes to a second relay after 10 ms and twice the last latency, and the client stays with the one that responds first. In virtual time the wait fell from 201 to 12 ms. Hedging at the coordinators would send them every client's requests when they are slow themselves. This was not run on a cluster that is large enough to have relays by itself.

## Open

The pause of the oracle's zone failed up to four of the workers' transactions with these changes, and up to six without. Their errors were not examined.

A silent zone with an active worker is the slowest case. One run peaked at 3.6 s, and was over 2 s for 0.8 s: that worker's claims expire after 2 s, and its locks 1.5 s after their shard has a leader.
