# A partitioned copy kept old referring domains after `upgrade finalize`

**Who found it:** a model reviewing [the fix that moved these events](bug-views-domain-row-split-across-feed-partitions.md).

**How it showed:** in a test of the partitions before and after the switch. The consumer of a domain's former partition kept its last value, or wrote it over a later one of the new consumer.

**Cause:** the batch that spans the switch had each event in both partitions. That does not hand over the domains without an event, and does not order two consumers.

**Fix:** a partitioned batch of `referring_domains` that spans the switch gets 410, even without events. The error says to stop all partitions and start from a new export. Other views and feeds without `--partition` continue.

**Rejected:** keeping the old rule on upgraded clusters, which leaves the earlier bug there for good.

**Test:** `TestPartitionOfReferrerCountsRefusesIntervalAcrossUpgrade`.

**Cost:** those consumers need one new export.
