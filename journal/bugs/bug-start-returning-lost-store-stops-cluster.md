# A store that returns after an accepted loss stops the cluster

**Who found it:** a model testing the start of stores with damaged or old directories.

**How it showed:** two of three stores accepted a loss, and the third was declared lost. When it returned with its directory, most shards had no leader for as long as it ran. v0.4.0 fails too.

**Cause:** the new history fenced no store. The returning replicas were voters whose committed entries differed from those of the new history, which Raft never truncates. With later terms they could also [erase commits](bug-start-returning-lost-store-erases-commits-after-rebuild.md).

**Fix:** `salvage.StartHistory` fences exactly the stores that its survey omitted as lost, and waits until the others have the fences on disk. If one has returned meanwhile, the coordinators refuse, and the survey is repeated. It fences more than the known voters, since a store may have joined a shard in the lost history.

**Cost:** each store that is lost at that time must return with an empty directory. It exits, and says so.

**Test:** `TestLostStoreIsFencedByAcceptedLoss` fails without the fix.
