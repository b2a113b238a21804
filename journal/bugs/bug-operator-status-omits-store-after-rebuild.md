# After a rebuild of the coordinators, `status` omitted a store that was down

**Found by** a model testing the operator's procedures. `status` allowed a rolling restart, whose first step stopped all shards.

**Cause.** A rebuilt group knew only the stores that had reported to it.

**Fix.** Every store keeps the directory in `BARRIERS`, and a rebuilding group adopts the records that it lacks, with their names and drain marks. A member of a shard that no record names is listed as `dead`, under its ID.

**Test.** `TestStatusListsStoreThatIsDownAfterRebuild`.

**Cost.** A store's first full report to each leader includes the directory. The replicas of a store that is down during a rebuild are rebuilt after `--dead-store-timeout`, not at once.
