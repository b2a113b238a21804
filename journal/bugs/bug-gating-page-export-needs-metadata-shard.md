# An export or feed of pages needed the shard of the metadata

**Who found it:** a model testing the version gates.

**How it showed:** while the shard of table `linkindex` was unavailable, a gateway's first export or feed of pages failed, although the shard of those pages was available.

**Cause:** `IsVersion8Snapshot` reads the cell `referrer_partition`, and only that read filled its cache.

**Fix:** the copy of the metadata has the commit timestamp of the cell. A gateway fills the cache when it stores the copy, and when it starts from it.

**Cost:** one field in the copy. A snapshot from before `upgrade finalize` still needs the shard; until then, every export and feed needs all shards anyway.

**Test:** `TestPageFieldsNeedNoShardOfMetadata`.
