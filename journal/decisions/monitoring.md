# Metrics without a cost on the hot paths

The stores already counted events for `status`, and the gateway its ingest. The problem was to export those, add latencies and freshness, and slow nothing.

## Counters

A scrape reads the existing counters through an unchecked collector. A store's scrape took 2 to 21 ms with 10 to 15 replicas, and 5 to 11 ms with 1,010, on a machine with a load average of 70 to 215. It has about 170 series either way.

## Histograms

Wall times on that machine were useless, so the figures are shares of one 8 s CPU profile of all nine nodes (`bench SCENARIO --debug`). Each has only 1,300 to 2,800 samples.

| Design | `small-transactions` | `queries` | `crawl` |
|---|---|---|---|
| Stores time 1 request in 16, and look up the histogram by label | 0.89% | 0.24% | 0.14% |
| Stores time 1 in 32, histograms bound at start | 0.13% | 0.08% | no sample |
| Gateway looks up the histogram for each request | | 0.81% | 0.32% |
| All calls of `Observe`, once every histogram is bound | 0.13% | 0.24% | 0.13% |

The two changes in the second row were not measured apart. I had expected the lookup to be negligible. The sample is random rather than by request ID, because a client's IDs alternate between prewrites and commits.

## Freshness

| Option | Verdict |
|---|---|
| Each gateway computes the watermark at a scrape | Not built. It costs one request for each shard, gateway and scrape, covers only the link index, and has no value just when a shard is down. |
| Each store reports the oldest watermark of its own shards | Chosen. It needs no message and covers every observer. |

A shard without a leader has no watermark, so the second option would look fresh during an outage. Followers therefore report the time since they lost the leader. A shard whose replicas are all down is seen only by the coordinator, as leaderless.

The safe point also comes from the stores. The coordinator's copy is soft state that each election resets, which would hide a stall caused by frequent elections.

## The dashboard

Neither Debian nor conda-forge has a Grafana server, so the dashboard has not been rendered. Its 47 queries have data in a real Prometheus, and the file passed the strict decoder and the validation of grafana-foundation-sdk v0.0.22, which found a missing `annotations` field.
