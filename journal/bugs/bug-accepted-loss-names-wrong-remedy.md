# An accepted loss that waited for a stopped store named `recover-shards`

**Found by** a model testing accepted losses. With a drained store stopped, the status and the warning asked for `recover-shards`, which failed for the same store.

**Cause.** The store reported one remedy for both of its waits.

**Fix.** It names `recover-shards` only when the plan has ranges, and otherwise `declare-lost`. The wait itself stays: [a copy of a drained store](bug-copy-of-drained-store-deletes-last-replica.md) may have the last replica of some rows.

**Test.** `TestAcceptedLossReportsWaitForStoppedStore`. **Cost:** none.
