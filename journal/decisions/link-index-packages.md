# The packages of the link index

## Problem

`linkindex` was one package of 45 files, and `Index` had 56 methods. Verification, repair and blocks reached through `Index` for the cluster, the suffix list and each other. They and the feed also read byte offsets and flags of the encodings, so a new encoding would have had to change all of them.

## Decision

First, within one package, four types took over the state of `Index`: the metadata cache, the block list's cache with its sweeper, the indexer and the verifier. None has a pointer to `Index`. Then they moved to [their packages](../../docs/internals/architecture.md#packages), above `schema`.

| Question | Choice |
|---|---|
| The indexer applies blocks, and a sweep on a full disk indexes pages | The sweeper gets that one function as an argument. |
| A repair restarts sweeps | Its marker cell is in `schema`, so `blocklist` does not import `verify`. |
| Public types such as `Report` | Aliases. Copies would need conversions, and a public subpackage would change every caller. |
| Tests | Those of the encodings moved. Those with a cluster stayed in `linkindex`, since each spans several packages, so a few steps of sweeps and repairs are exported for them. |

A new view needs its keys in `schema`, its writes in `indexer`, and its cases in `verify`. The offset of the fetch time, the page flags, and the separator and flags of links are private to `schema`.

## Cost

`BenchmarkDiff`, three alternating runs on a busy machine: 10.6, 9.1 and 9.0 µs a change before, and 10.2, 10.7 and 9.2 after. Both have 46.54 writes a change, and the same 357,580 allocations a pass.
