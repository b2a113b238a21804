# Register every commit

## The problem

The [commit registry](commit-registry.md) exempted an entry or a read that all voters had acknowledged, which is the normal case. Voters that were rolled back together then [lost commits](../bugs/bug-stores-rollback-loses-commits.md) or [served stale reads](../bugs/bug-resumed-voters-confirm-each-other.md). Incarnations, the restart record and a periodic read of the registry each detected a part of that.

## Options

| Option | Verdict |
|---|---|
| Send the registry's version with each timestamp | Not built. Voters that are rolled back within one term leave the registry unchanged. |
| Register in parallel with the append | Not built. If the leader dies after only the registry has the position, a plain crash looks like a rollback. |
| **Register after the quorum's fsync, always** | Chosen. It was already the path of shards with one or two replicas. |

## The model

`test/model/model_registry.pml` was written before the change. Each of three replicas can return to a copy of its disk or of its memory. Allowing both kinds on all three holds in 16,730,495 states; CI runs that as smaller cases, which take 76 CPU-seconds with their eleven mutants.

Writing it showed three faults in the rules:

| Fault | Correction |
|---|---|
| A leader that was copied between an append and its commit has the registered entry, and so confirmed reads at its earlier commit index. | The read index is at least the registered index. |
| A registration counted as admitted if the record had its nonce, which a resumed process can repeat for another entry. This came from reading the code; the model has no nonces. | The term, index and checksum must match too. |
| With two holders rolled back, the peers' logs end before the position in an upgraded, incomplete record. | An incomplete record still raises the recovery bounds. |

The cost is measured in [cost-of-fixes.md](../measurements/cost-of-fixes.md), and on slow disks in [slow-fsyncs-and-transfers.md](../bugs/slow-fsyncs-and-transfers.md).

## Cost on three stores

c51e04d against its parent: medians and ranges of three alternating runs on an otherwise idle 32-core AMD EPYC VM. Every run passed its checks.

| | Before | After |
|---|---|---|
| `bench --rate 10000 --duration 20s --gc-retention 5s --seed 1111` | | |
| Changes per CPU-second | 1,971 (1,746 to 2,039) | 1,847 (1,759 to 1,876) |
| CPU per change of the coordinators, µs | 17.4 (17.3 to 17.7) | 53.9 (53.7 to 55.3) |
| Freshness p99, ms | 418 (410 to 555) | 493 (491 to 500) |
| `bench small-transactions --duration 8s --seed 1113` | | |
| Transactions per second | 33,443 (32,656 to 34,340) | 27,391 (27,030 to 27,680) |
| Transactions per CPU-second | 7,196 (7,001 to 7,404) | 5,176 (5,094 to 5,278) |
| Latency p99, ms | 61 (60 to 62) | 72 (71 to 73) |

The coordinators' further 36 µs are 7% of a change.

## Fewer messages

24 stores at 10,000 changes a second made 428 registrations and 271 reads a second. For those and 167 timestamp requests, the coordinators sent each other 494 appends, 334 empty appends, and 441 heartbeats, besides the responses, and synced 361 times. The rule is unchanged by these:

- A registration waits for the batch in flight, or for the next Raft tick.
- Its commit index travels with the next append or probe. A rule against announcing it after a late acknowledgement was removed again: its test passed without it.
- Raft followed each confirmation round with an empty append, if another append was in flight. That now waits for a tick.
- A commit index is written with the next entry or tick.
- The calls [stay open](framing.md#unary-calls).

On three stores the coordinators then took 38 µs a change, against 54 above and 17 in e3957db. Those runs did not alternate.

A leader could also remember the timestamp of a confirmed read, and confirm no earlier one again. That was not built: one request with a timestamp of a lost timeline would then allow stale reads.
