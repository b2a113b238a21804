# `status` is healthy while hung disks stop commits

**Who found it:** a model testing the guards of operations.

**How it showed:** with the fsyncs of two of three stores hanging, every ingest failed. `status` had all stores live, most shards available, and a lag that did not grow.

**Cause:** heartbeats did not carry the store's progress check. A shard was available if its leader answered a request that needs no commit. The lag is a difference of timestamps, which stop when no quorum writes their limit.

**Fix:** heartbeats carry the overdue write or apply. The periodic write of `BARRIERS` counts too, so an idle store shows a hung disk. `status`, `events`, the metric `cluster_node_stalled` and its alert name the store. A shard whose quorum needs a stalled replica is unavailable. The coordinators report how far the limit holds timestamps behind their clock, and the gateway adds that to the lag. The gateway's own clock was rejected, since its offset would show as lag.

**Test:** `TestStatusNamesStoresWhoseHungDisksStopCommits`.

**Cost:** a stall shows after 3 s, or after up to 11 s on an idle store.
