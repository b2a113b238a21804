# A feed of a ranking view needs the shard of the metadata

**Who found it:** a model reading the feed code.

**How it shows:** while the shard of table `linkindex` is unavailable, the check that precedes each batch of a feed of a ranking view fails.

**Cause:** the feed reads the phase of the ranking views at its checkpoint from that shard. With `--partition`, `referring_domains` also reads the cell `referrer_partition` there.

**Open:** no fix was attempted. The cached phase and its timestamp could answer for the snapshots from that timestamp on.

**Test:** `TestFeedOfRankingViewNeedsNoShardOfMetadata`, which is marked as expected to fail.
