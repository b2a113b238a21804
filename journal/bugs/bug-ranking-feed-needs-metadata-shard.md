# A feed of a ranking view needs the shard of the metadata

**Who found it:** a model reading the feed code.

**How it shows:** while the shard of table `linkindex` is unavailable, the check that precedes each batch of a feed of a ranking view fails.

**Cause:** the feed reads the phase of the ranking views at its checkpoint from that shard. With `--partition`, `referring_domains` also reads the cell `referrer_partition` there. Its first check read the table of domain summaries, which begins in that shard too.

**Fix:** the cached final phase and the cached timestamp of that cell answer for each snapshot from their timestamps on, as they do for queries. `referring_domains` checks its own table.

**Limits:** the phase is cached for one timeline, so a reboot of all coordinators during the outage makes a running gateway need the shard again, for ranking queries too. So does a partition before `upgrade finalize`.

**Tests:** `TestFeedOfRankingViewNeedsNoShardOfMetadata` and `TestFeedsOfRankingViewsReadNoRowInShardOfMetadata`.
