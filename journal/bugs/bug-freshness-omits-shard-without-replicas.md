# The freshness metric omits a shard whose replicas are all down

**Who found it:** a model reading the code.

**How it showed:** with all stores of a shard paused, no node reported the age of its watermark.

**Cause:** only a shard's replicas exported `observer_watermark_age_seconds`.

**Fix:** the coordinators' leader exports it for the shards that no store has reported for 2 s, for each observer that has a worker.

**Test:** `TestMetricsFollowTheCluster`, `TestLagOfShardWithoutReportsKeepsGrowing`.

**Cost:** none. A new leader counts from the start of its term.
