# While the metadata's shard is unavailable, a restarted gateway serves no shard

**Who found it:** a model testing the open known issues.

**How it showed:** with two stores of the shard of table `linkindex` down, a restarted gateway answered 503 to queries of other shards, and to `status`, which should name the missing stores.

**Cause:** a gateway reads the schema version, the suffix list and the index ID from that shard before it serves.

**Partial fix:** `status` needs no open index. It reports that in `index_error`.

**Still open:** queries and ingest wait for that shard, and so does a restarted worker. Every answer has the index ID, and many depend on the suffix list. A fix needs a copy of both on the coordinators, which a restore must replace atomically with the cells: a stale copy would give wrong domains. That was not built.

**Test:** `TestGatewayStartsWhileShardOfMetadataIsUnavailable`, whose last assertion is marked as expected to fail.

**Cost:** a successful `status` no longer implies that the gateway is ready. `/v1/ready` does.
