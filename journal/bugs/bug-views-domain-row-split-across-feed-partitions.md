# The events of one domain were in two partitions of the feed

**Found by** a model testing the views.

**How it showed.** With four partitions, 75 of 101 domains had their `domain` and `referring_domains` events in different ones.

**Cause.** The partition is a hash of the table and the row, and the two fields are in different tables.

**Fix.** The feed selects `referring_domains` events by the hash of the domain's counter. The rule starts at the commit of a metadata cell, which a gateway writes at cluster version 8. A batch that spans that commit [is refused](bug-referring-domains-change-partition-at-finalize.md).

**Test.** `TestEventsOfOneDomainShareAPartitionFromOneTimestampOn`.

**Cost.** Each partition scans the changes of table `xd` for all domains.

**Rejected.** Switching with the release, or with the cluster version that a gateway knows. Two consumers could then read one interval by different rules, and neither would get the event.
