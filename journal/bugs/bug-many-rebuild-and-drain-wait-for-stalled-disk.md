# One hung disk stops the rebuild and the drain of other stores

**Who found it:** a model testing clusters of many stores.

**How it showed:** learners were placed on a store whose fsyncs hung, and stayed there. Its own replicas were never rebuilt.

**Cause:** placement took every store with heartbeats for live.

**Fix:** 5 s after a store first reports an overdue write, placement treats it as suspect: moves to it are cancelled, and other targets are chosen. After `--dead-store-timeout` its replicas are rebuilt. An overdue apply does not count, since an import can cause one on a healthy disk. Nor does a full disk, which placement already empties.

**Test:** `TestRebuildLeavesTargetWithHungDisk`, `TestReplicasOfStoreWithHungDiskAreRebuilt`.

**Cost:** a hung disk now causes a rebuild, as a stopped store does.
