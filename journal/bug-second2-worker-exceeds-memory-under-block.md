# A block of the target of large pages takes a worker past its memory budget

**Open**, as `worker-exceeds-memory-under-block`.

**Who found it:** a model testing [the fix of a worker's minimum memory](bug-worker-exceeds-minimum-memory.md).

**How it showed:** pages had 15 MiB of links to one domain, which was then blocked or unblocked. With `--memory 512MiB`, the worker's resident memory peaked at 515 to 563 MiB for 14 pages on one store, and at 764 MiB for 40 pages on eight. No answer was wrong.

**Cause, from reading:** the gateway admits few such pages at once, but a sweep notifies many. `maxBatchVersionBytes` is checked after the read, whose own limit of 128 MiB is checked only as responses are handled, while all shards answer at once. Each level of the bisection reads that much again. A rewrite under a block also encodes and writes versions that `writtenBytes` does not count.

**Fix:** none was attempted, for lack of time to test one. The worker must learn the sizes before it reads, or the client must bound the bytes of its fetches in flight. Both change the path of every batch.

**Test:** `TestOversizedBatchIsRejectedBeforeAllVersionsAreRead`, marked as expected to fail. It shows the first cause, a read of 99 MiB for a limit of 64 MiB, and does not measure resident memory.
