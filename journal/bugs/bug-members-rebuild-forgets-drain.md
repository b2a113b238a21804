# A drained store got replicas again after a rebuild

**Found by** a model testing the fixes of membership. Within 15 s of `--rebuild-from`, the store had the only replica of three shards.

**Cause.** The first heartbeat of a store that has kept running lacks its list of stores. It registered the store without the mark, and the lists that came later only added missing records.

**Fix.** During a rebuild, a list also marks records that exist. A store keeps a mark in `BARRIERS` even if the new directory does not have it yet.

**Test.** `TestRebuildKeepsDrainOfRunningStore`.

**Cost.** None.
