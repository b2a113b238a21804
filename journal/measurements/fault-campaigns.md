# Fault campaigns

Results of `test/faults` and of the other long tests, by commit.

## Seeded faults

On b11fd4e, seeds 4011 to 4018 passed with no anomaly and no lost write, four at a time on one 32-core VM. They had 339 faults.

The last large campaign ran on b2b92e8: seeds 1001 to 1201, three in turn on each of 67 4-core AMD EPYC VMs. All passed.

| Total | Count |
|---|---|
| Faults, 34 to 51 a run | 8,426 |
| Commits | 1,565,643 |
| Undetermined transactions, and those of killed clients | 19,876 and 5,902 |
| Rollbacks and roll-forwards by resolvers | 5,866 and 16,942 |
| Splits, merges and moves | 7,044, 2,554 and 78,638 |
| Snapshots installed | 71,602 |
| Collections | 34,769 |
| Writes refused by backpressure | 27,063 |
| Disks wiped and rolled back | 312 and 560 |
| Links cut and slowed | 902 and 321 |
| Runs of `verify`, exports and replica comparisons | 3,843, 2,931 and 1,146 |
| Feed copies compared with an export, and backups restored | 7,378 and 201 |

## Separate machines

This run used 9c5ca8b, which has an earlier commit path.

Five 2-core VMs ran a store (`--memory 512MiB --split-bytes 16MiB`) and a worker each, and three of them a coordinator (`--gc-retention 10s --dead-store-timeout 15s`), all with [TLS and tokens](../../docs/operations/security.md). A sixth ran two gateways and a client that recorded its requests and their responses. It sent 312,000 changes in four minutes, 500 to a request, and repeated no acknowledged request. The index grew from 10 shards to 128.

Meanwhile there were five power losses that dropped unsynced writes, two of them on all five machines, four partitions, two one-way partitions and four pauses.

| Promise | Check | Result |
|---|---|---|
| P1, P3, P4 | The final export equals `test/reference`'s recomputation from the acknowledged changes. | Equal: 109,200 pages, 4,232,577 links |
| P1, P4 | `page` with `indexed_through`, on the other gateway, shows an acknowledged version or a newer one. | 624 of 624 |
| P2 | 3 s after `count`, `inlinks` on the other gateway agrees with it at the same snapshot. | 606 of 606; 18 more got 503 |
| P4, P6 | An export under load has every change acknowledged before `wait`, and equals the recomputation from its pages. | 9 of 9 |
| P5 | A commit timestamp is above all that were acknowledged before its request. | 624 of 624 |
| P6 | `verify` passes under load. | 35 of 35; 9 more got 503 |
| Replicas are identical. | `verify --replicas` at the end | Equal |
| Tokens are enforced. | A query without a token gets 401, and an ingest with a read token 403. | 63 of 63 each |

Twenty ingest requests got 503 and were sent again. Every 503 came during a fault or within 3 s of its end, and there was no other error. No process exited by itself. The longest time between two acknowledgements was 11.5 s.

## Power loss on one machine

```sh
sudo go test ./test/endtoend -run PowerLossOfFileSystems -power-losses 10 -v
```

Each coordinator and store has an ext4 file system on a loop device, which the test shuts down without a flush while four clients ingest. Every second power loss hits all nodes, and the others a random subset. After each, every acknowledged change must be indexed, and at the end the export must equal `test/reference`'s recomputation. The test runs with five stores and three replicas, and with two stores and one. It needs root, so CI omits it. On b11fd4e it passed with `-seed 4`: 20 power losses, and 41,100 acknowledged changes.

## A million changes

`go test ./test/endtoend -run EqualsReference -changes 1000000 -parallel 1 -timeout 30m` ingests a crawl in order, and then shuffled and twice from four clients, without faults. On 9c5ca8b, both exports equalled the reference in every row: 350,000 pages and 13,519,038 links. Each test takes six to seven minutes on 8 cores, and 20 GB of disk.

## Replay of the simulation

On 997f42e, two runs of a seed with one binary had the same execution for 83 of 95 seeds.
