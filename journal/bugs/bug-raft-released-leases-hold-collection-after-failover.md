# Released leases held garbage collection after a failover

**Found by** a model testing [the fix of inherited leases](bug-inherited-lease-holds-garbage-collection.md).

**Symptom.** A program held 40 leases of an hour through a restart of the coordinators, and released all. The safe point did not move.

**Cause.** The leases beyond 32 were inherited as one summary, which no holder can release.

**Fix.** Each lease of over 90 s is inherited under its own ID, up to 4,096. The summary covers the shorter ones, and any beyond that number.

**Test.** `TestManyLongLeasesCanBeReleasedAfterChangeOfLeader`.

**Cost.** About 30 bytes for each long lease in each entry of the collector's state.
