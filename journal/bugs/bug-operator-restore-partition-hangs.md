# `restore --partition 2/N` never ended on a cluster with data

**Found by** a model testing the operator's tools.

**How it showed.** It waited for partition 1, which the cluster refuses. An operator who repeated a command after the restore had completed met this too.

**Cause.** The progress had only receipts, and a complete restore deletes them.

**Fix.** Without receipts, the progress has the refusal that partition 1 would get. That says if this backup's restore has completed.

**Test.** `TestLaterPartitionIsRefusedLikeTheFirst`.

**Cost.** A waiting partition inspects every shard at each poll.
