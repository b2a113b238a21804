# A feed of one domain needed the shard of the metadata

**Who found it:** a model testing the views and feeds.

**How it showed:** while the shard of table `linkindex` was unavailable, each feed and export with `domain=` got 503.

**Cause:** `getFilter` read the suffix list in each request, in case a restore had replaced it.

**Fix:** it asks the coordinators for the history, and reads the list only if that has changed.

**Fixed separately:** a [feed of a ranking view](bug-ranking-feed-needs-metadata-shard.md) read the phase of those views from that shard.

**Test:** `TestFeedOfDomainReadsNoMetadata`.
