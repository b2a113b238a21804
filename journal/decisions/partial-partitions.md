# Partial partitions and slow links

One cut link stopped indexing or queries until it healed: between a store and a worker, a gateway or the coordinators' leader. A store capped at 20 Mbit/s delayed every transaction. The fault harness missed all of it, because it checked progress only after healing.

All figures are single runs on one 32-core machine that other work kept at a load average of 20 to 120. Old and new versions did not run under the same load.

## Cut links

| Option | Verdict |
|---|---|
| A rule for each pair of roles, such as a store that steps down when a gateway cannot reach it | Not built. There are ten pairs, and one client with a broken network could depose every store in turn. |
| Followers forward requests to their leader | Not built. It covers neither Raft, heartbeats nor timestamps. |
| Tunnels through a peer, below gRPC | Chosen. One mechanism for all pairs, with TLS from end to end. A rerouted link is encrypted twice; that cost was not measured. |

| Detection | Verdict |
|---|---|
| gRPC keepalives | A client's least interval is 10 s. |
| `TCP_USER_TIMEOUT` | Free, but only on Linux, and blind to a proxy that stalls. |
| Periodic pings | Messages on every idle link |
| A request without an answer starts a probe | Chosen. Raft streams have no responses, so a batch says whether its sender has received one. A healthy cluster in virtual time dials nothing. CPU was not compared. |

A probe is a greeting without TLS, so that 1,400 clients do not add handshakes to a coordinator that is only overloaded. The current path starts first and may answer last, or a node that resumes from a pause would be rerouted at random.

Reroutes came 0.9 to 1.3 s after a cut. [The scaling figures](../measurements/earlier-scaling.md#cut-and-slow-links) have the freshness. On the code without tunnels, the harness's `gateway-store/reset`, `store-coordinator/drop_inbound` and `slow_link` failed, each with a `wait` of 10 s. `worker-store/drop` passed there, as did the cut between namespaces: with few stores, the second worker that a failing store gets may suffice. The harness now cuts the store that leads the reverse links; that variant was not run on the old code.

## Slow links

The old detector saw only a store's own heartbeat, log and event loop. With a queue of 50 ms those stay fast while appends wait for seconds. Each store now measures how long its appends have been on their way, from acknowledgements in the batches of the other direction. The coordinator blames the common end of slow links, 2.0 to 2.4 s after a cap begins.

p99 freshness by second from the start of a cap of 20 Mbit/s each way, on six stores at 2,500 changes a second:

| Design | Queue | Seconds |
|---|---|---|
| Old detector | 50 ms | 3.9, 6.7, 29.9, and no recovery before the cap ended |
| The slow store hands over its shards | 50 ms | 4.3, 3.9, 3.0, 1.9, 1.0; once 2.1 later |
| The same | 2 s | 19.4, and no recovery. Raft aborts a transfer after 1 s, which is less than a round trip. |
| Followers ignore it and hold elections (chosen) | 50 ms | 2.6, 3.1, 3.1, 2.7, 1.8 |
| The same | 500 ms | 4.1, 3.7, 2.5, 1.6, 0.6 |
| The same | 2 s | 4.4, 3.9, 3.6, 2.6, 1.6, 0.6, and then **up to 10.3** |
| The same, from 2.0 before the cap | 2 s | 5.8, 4.0, 3.4, 2.8, and 1.3 to 2.8 afterwards |

The cause of the 10.3 s was not found. The machine's load tripled during that run. Placement also goes on moving replicas without regard to a slow follower, which can put it in a quorum. Commit 279aea8 has the handover.

A wrong guess: `slow_link` failed in 3 of 8 runs of the harness, and that was blamed on exports, which saturate a link without appends. In fact the injector dropped the new acknowledgements from each batch, so all links looked equally slow. With them, the same four seeds passed, and the store was found in 1.4 to 2.9 s. That defect also exposed one in the product: overdue requests kept a tunnel from ever ending.

## The failover of 4 s

The guess was a split vote. Debug logs of five slow runs of `bench kill-store --rate 2000` showed every election done within 1.3 s. But a gateway's transaction times out after 1 s. If that happened while its commit was in flight, the client abandoned its locks. They then waited for the resolvers, whose timers start again with each transfer of leadership to the restarted store.

The client now repeats such a commit in the background.

| Seconds from the kill until | Before, 20 runs | After, 12 runs |
|---|---|---|
| Commits resume | 1.2 to 3.2 | 0.2 to 1.3 |
| No earlier lock remains | 1.3 to 5.0 | 1.2 to 1.3 |
| p99 freshness stays under 2 s | Over 4 in 11 runs | 0 in 11 runs, and 3.2 |

The 4.1 s was seen at 20,000 changes a second, which was not repeated.

## An export on a slow link

Fault seed 1185 made no progress while a store had 64 KiB/s. That store led one shard of pages, its appends still arrived in time, and so it was never found slow. An export was reading that shard through the gateway's one stream to the store, so the answers to ingest probably waited behind its pages. That is inferred from the logs, which show only the export's timeouts on that shard. Bulk scans now have a connection of their own.

## A queue of seconds

Six stores in network namespaces on one busy machine, with `bench burst --rate 2500 --query-rate 200 --preload 20000 --duration 30s`, and one store at 20 Mbit/s each way for 25 s. With a queue of 50 or 500 ms, p99 freshness peaked at 3.1 and 4.1 s, and was under 2 s after 4 and 3 s. With a queue of 2 s it peaked at 10.3 and 5.8 s in two runs, and did not stay under 2 s.
