# While the metadata's shard is unavailable, a restarted gateway serves no shard

**Who found it:** a model testing the open known issues.

**How it showed:** with two stores of the shard of table `linkindex` down, a restarted gateway answered 503 to queries of other shards, and to `status`, which should name the missing stores.

**Cause:** a gateway reads the schema version, the suffix list and the index ID from that shard before it serves.

**Fix:** `status` needs no open index, and reports that in `index_error`. From cluster version 8 on, each gateway also stores a copy of the schema version, the index ID, the ranking state and a hash of the suffix list on the coordinators. The copy is part of the timeline, so a restore or a recovery removes it in the entry that starts the new history. A gateway that finds the shard unavailable starts from that copy, in the state of a gateway that had been running.

The hash must be that of the built-in list, which is the same in all releases so far. A release with another list must keep this one for the fallback.

**Still open,** as `restarted-worker-needs-metadata-shard`: a worker also needs the block list, which is in that shard, changes at any time and can have 10,000 entries. Without it, the worker would index blocked pages, so it waits. A worker that only opened the index from the copy would be ready and index nothing. A fix would store the cached list, with its version, snapshot and history, in the three rows that repeat its fence, which already prove whether a cached list is usable. It was not built: it adds a stored format and a background job, and the largest list has tens of MB, which each change would write three times.

**Tests:** `TestRestartedGatewayOpensIndexWhileShardOfMetadataIsUnavailable`, whose last assertion is the open part, `TestGatewayWaitsForShardOfMetadataWithAnotherSuffixList` and `TestMetadataCopyEndsWithItsHistory`.

**Cost:** such a start first waits for the shard's timeouts. A successful `status` does not imply that the gateway is ready. `/v1/ready` does.
