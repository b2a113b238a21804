# Placement with large stores

## Problem

In the planner's simulation of 400 stores of 320 GB, adding or losing one moved almost four stores' data, because the copysets were regrouped. With three zones it was far worse.

## Options

`BenchmarkMembershipChanges`, with three zones and three seeds. Figures are the copied bytes in multiples of one store's; the target is 1.3.

| Planner | Addition | Drain | Loss |
|---|---|---|---|
| A layout after each change | 37 to 38 | Not run | 43 to 44 |
| Single replicas move, and the limit of four peers applies to the mean | 1.34 to 1.43 | 1.5 to 44 | 1.6 to 44 |
| **The same, with repairs onto the stores with the fewest bytes, and corrections that stop earlier** | 1.24 to 1.32 | 1.40 to 1.48 | 1.44 to 1.62 |

In the second row, repairs chose targets by their number of replicas, and three of six runs ended in a full layout. In the last, the fullest store has 1.09 to 1.14 times the mean, and one store has up to ten peers.

Drains and losses miss the target, since a shard can be a quarter of a store: its receiver must then give up other shards. Splitting it first would avoid that, but a shard splits only with all its replicas live. Why a full layout moves so much with three zones is not known, and it remains the fallback when single moves leave an imbalance.

Clusters below 48 stores still regroup. With 13 and 25 stores, single moves left a store with six or seven peers.

## Waiting for a return

A zone that was silent for five minutes was rebuilt in the other two. The wait is now at least the time that copying the silent bytes of the failure domain takes at 600 MB/s. A rule by the share of silent stores would treat a rack like a zone, and delay the repair of small clusters.

A survey no longer needs every shard's sample: a tenth may fail.
