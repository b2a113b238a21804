# The packages of the store and the engine

## Problem

`internal/store` was one package of 74 files. Its `store` had 114 methods and embedded the node, its `leader` had 98, and they reached through each other 115 times. A write had five ways into the log, and its result was found by its position in an untyped attachment. In `lsm`, every file could read the sections of a run file. Several changes of the stored format could not proceed side by side on that.

## The store

Each subpackage gets a `Config` of the components below it. The few upward calls are functions in that `Config`, which `components.go` connects.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| How does an applied entry reach the leader's memory? | The replica passes effects on `Indexes` to an interface of two methods. | `Apply` returns its effects. A split publishes and replaces its leader in the middle of a run of entries, so the effects cannot wait for the return. |
| How does a change get its result? | The proposing replica applies the typed changes themselves, and sets each `Result`. | An ID for each change in the entry changes the format, and adds bytes to the log. |
| One way into the log | `Pipeline.Submit` with three priorities. A command with an entry of its own is a change too. | Batching all commands would delay splits behind writes. |
| One execution path | `executeCall` and a handler table. The scheduler still selects one of three goroutines. | A goroutine for each request adds a hop to small writes and gets. |
| Splits, merges and moves | Package `reshard`, since they need none of the leader's mutexes. | In `leader`, its main type stays above 60 methods. |

Three details of behavior changed. A maintenance pass takes a leader's mutex once for its locks and once for its queues. A small write that must wait continues in the stream's goroutine pool, not in a new goroutine. The wait for a command ends when the store stops, not when its Raft host closes.

## The engine

| Planned change | Where it goes |
|---|---|
| One replica builds a file, and the others install it | `Tree.WriteFlush` and `Tree.InstallFlush` are separate, as are a compaction's `Write` and `Install`. `transfer.Sender.SendRuns` takes any runs. `kv.Digest` compares entries in any order. |
| Another compression | `appendDataBlock` and `openBlock` in `table/block.go` |
| Posting blocks | Another `kv.Cursor` in `table` and `memtable`. The merger sees only prefix-coded entries. |
| Page versions as deltas | The garbage filter of `mvcc`. Its check, `readableDigest`, must learn which bases a delta reaches. |

With the build tag `invariants`, each file is read back and compared with its entries, separators and Bloom filter. Each flush is compared with its memtables, and each collection with what its input shows to reads. The checks found no violation in the product. One test had a malformed key, and one relied on a cold index cache, which the check of a flush fills.

## Earlier formats

Most of them are protobuf fields whose zero value means "earlier", and so have no reader to move. `internal/protocol/migration` has the version numbers and the rules that are functions of stored messages. These stay where they are: the schema upgrade in `linkindex`, which may import only public packages, and single conditions inside current decoders, such as the run list without partitions.

## Cost

Allocations under `internal/store` and goroutines started in the process, for 300 serial operations on one store in virtual time, in 3 to 7 runs. The allocations include Raft and gRPC.

| Operation | Before | Split | Without empty attachments |
|---|---|---|---|
| Transaction of two rows | 443 to 447 | 448 to 452 | 444 to 447 |
| Conditional write | 173 | 172 | 172 |
| Get | 118 | 117 | 117 |

The goroutines were 6.2, 3.0 and 1.0 in all three. The first version allocated the typed attachment even for an entry that only releases locks, where the nil slice before it had cost nothing.

`BenchmarkMergeMemoryRuns` took 65 to 95 ns a key before the split of `lsm` and 67 to 110 after it, in five alternating runs on a loaded machine. That resolves no difference. The merger's `Advance` compiles to the same number of instructions.

The split alone, fce5d74 against 832c507, in three alternating runs on a 32-core VM with a busy host. Every run passed its checks. Both binaries had the compiler profile of the old function names, and the allocations of the split had not been removed yet.

| Per CPU-second | Before | After |
|---|---|---|
| `bench --rate 10000 --duration 30s --seed 1101` | 1,850 (1,460 to 2,026) | 1,806 (1,747 to 1,885) |
| `bench small-transactions --duration 8s --seed 1103` | 6,164 (5,947 to 6,825) | 5,658 (5,347 to 6,456) |

The ranges overlap. With both splits and a new profile, in ec524a1, the stores took 410 µs a change (376 to 438), against 413 µs (384 to 425) in e3957db.
