# Nearly full disks of the coordinators delay registered commits

**Who found it:** a model reading the [commit registry](../decisions/commit-registry.md), as a lead. It was reproduced in a test, and not on real processes.

**How it showed:** with one replica and 20 MiB free on each of three coordinators, five transactions in sequence on each of 80 shards took 10.5 s of virtual time, against 64 ms with free space. On four shards they took 64 ms.

**Cause:** a follower with less than a quarter of its reserve takes at once only appends of up to 1 KiB. The registrations of many shards exceed that, and are taken only after the quorum has stalled for a second.

**Fix:** every append of a coordinator counts as a control write, which is taken until 4 MiB are left. Its log is truncated at 4 MiB, and it stores no rows for which the reserve would be kept.

**Test:** `TestCommitsDoNotWaitForNearlyFullCoordinatorDisks`.

**Cost:** a coordinator's log may use the reserve of its disk.
