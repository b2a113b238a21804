# Where the console gets its data

The console needs cluster-wide rates and a list of up to 20,000 shards, and must cost nothing while nobody looks. All runs were on a 32-core VM that other jobs kept at a load average of 35 to 80.

## Rates

| Option | Result |
|---|---|
| The gateway's own ingest counters | Not built: they miss every other gateway. |
| The sum of the stores' counters, divided by the time between samples | Not built. Heartbeats come every 500 ms, so a sample a second holds one, two or three of them, and a restart makes the sum fall. |
| Each store's counters, divided by its own uptime, which it sends with them | Chosen. Restarts, new stores and a new coordinator each have a case in `TestRatesFollowEachStoresOwnClock`. |

Stores count notifications per observer, on leaders only, so neither replicas nor another application inflate the rate. A client that offered 1,200 to 1,800 changes a second, with a burst of 2,200 more, gave the chart in images/console.png.

## Shards

A coordinator was made to report 400 stores and 20,000 shards (`startLargeCluster`), with one real store answering the probes. Single requests over loopback:

| Request | Bytes | Time |
|---|--:|--:|
| `/v1/status`, three runs | 5,461,000 | 406 to 435 ms |
| `/v1/overview` that takes a sample | 150,000 | 288 ms |
| `/v1/overview` from the cache | 150,000 | 1.4 ms |
| `/v1/shards?limit=50`, sorted or filtered | 14,000 | 2.4 to 8.3 ms |
| Loading the nodes or shards page in Chromium | | 0.3 s |

Polling `/v1/status` would have needed no new endpoint, but each viewer would probe every shard and download 5 MB each time. The gateway instead caches one sample and pages it. It has no timer, so there is no history from before a viewer came; that is the price of costing nothing.

On real processes: `cutwater up`, then `bench idle-shards --endpoint URL --shards 4000`, then a script that polls as the page does. CPU from `/proc`, in percent of a core, over 8 s, three alternating rounds:

| Viewers | Stores | Coordinators | Gateway | All nodes |
|---|---|---|---|---|
| 0 | 51, 55, 44 | 12, 13, 9 | 0, 0, 0 | 66, 70, 55 |
| 1 | 97, 85, 76 | 19, 16, 14 | 17, 12, 12 | 135, 115, 104 |
| 50 | 95, 84, 79 | 18, 15, 14 | 19, 16, 13 | 134, 116, 108 |

That is over 100 µs per shard and sample, more than I had guessed. The interval grows by 250 µs per shard, so the requests per second stay the same on a larger cluster, and spread over more stores. Putting lock counts into the heartbeats would remove the probes, but would cost something while nobody looks.

## Two wrong answers in status

- All probes shared one 2 s deadline and 256 slots. Once 256 unavailable shards held the slots, every later shard was reported as unavailable too. Each probe now has its own deadline, and gives up its slot after 50 ms.
- The quarantined pages were counted from the list, which stops at 20 per shard. Shards now report the count.

## The page

There is no framework and no chart library, since either would have to be vendored or built. Each page is a function from state to elements, and `updateChildren` merges them into the document, which keeps the focus and the selection through every sample. Controls are links, which gives keyboard use and shareable addresses with no further code.

The first screenshots showed a 4,096-byte URL filling the screen, a raw gRPC error in the main alert, and a broken header at 390 pixels. A link from another site would have got 403, because the gateway refused every cross-site request; the static files are now exempt.

## Figures of v0.1.0

With 4,010 shards on three stores, an open console added 0.45 to 0.7 of a core over all nodes, for one viewer as for 50. With a coordinator that reports 400 stores and 20,000 shards, a sample took 0.3 s, an overview had 150 KB, and a page of shards took under 10 ms.
