# An outage of the block list's shard during a fence stopped indexing

**Found by** a model testing observers.

**Symptom.** The store of the block list failed while the fence of a `block` was uncommitted. A page in a healthy shard was still pending after 45 s, although the worker had read the latest list.

**Cause.** The fence was one transaction with its primary in the list's shard, so its locks on all three replicas lasted for the outage. A worker reads a replica before it uses its cached list, and waited for them.

**Fix.** Each replica is fenced by a transaction of one row, which needs no other shard. The fence in the list's shard commits last and deletes the marks of the superseded versions, so an interrupted fence is repeated whole. Nothing needed the four to be atomic: a run locks one of them, and a sweep starts after all.

A worker also refused a current list that it had read before the fence, as happens in the second after a change. The replica's cell now holds the greatest timestamp at which a fenced version was superseded, and any list read at or above that is usable. The cell's own timestamp caps the value, which covers the empty cells of earlier releases and a restore from another cluster. No clock is involved.

**Rejected:** a cell that only the fence of one version sets. It could never be deleted, since its absence would admit that version.

**Tests.** `TestUndecidedFenceOfOlderListDoesNotStopIndexing` used to write the locks of the old transaction by hand. It now loses the prewrites of a real fence. `TestInterruptedFenceIsRepeatedInTheReplicaThatMissedIt` and `TestFenceBoundRefusesOutdatedList` check the safety. In the script, the page was indexed after 0.1 s.

**Cost.** A fence is four small transactions instead of one.
