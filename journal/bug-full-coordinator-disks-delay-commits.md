# Nearly full disks of the coordinators delay registered commits

**Who found it:** a model reading the [commit registry](commit-registry.md), as a lead. It was reproduced in a test, and not on real processes.

**How it showed:** with one replica and 20 MiB free on each of three coordinators, five transactions in sequence on each of 80 shards took 10.5 s of virtual time, against 64 ms with free space. On four shards they took 64 ms.

**Cause:** a follower with less than a quarter of its reserve takes at once only appends of up to 1 KiB. The registrations of many shards exceed that, and are taken only after the quorum has stalled for a second.

**Open** as `full-coordinator-disks-delay-commits`. No fix was tried, for lack of time. `hasSpaceFor` could treat the appends of the coordinators' group as control writes.

**Test:** `TestCommitsDoNotWaitForNearlyFullCoordinatorDisks`, marked as expected to fail.
