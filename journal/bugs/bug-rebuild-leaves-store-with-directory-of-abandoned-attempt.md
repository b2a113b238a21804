# A store keeps the directory of an abandoned rebuild

**Who found it:** a model testing rebuilds on real processes.

**How it showed:** an attempt with too high a `--rebuild-store-count` was abandoned, and another finished. A store that had kept running then found no leader for any replica until its restart, in 3 of 3 runs of up to 12 rounds.

**Cause:** the store's cached directory had a greater version than that of the coordinators, so their responses carried none. By the code, the abandoned attempt had deferred its heartbeats, but had answered a shard lookup with its own directory.

**Open:** `store-keeps-directory-of-abandoned-rebuild`. No fix was tried, since there was no time to test one. The fix to try: have a rebuild's generation exceed each reported `DirectoryVersion`, or have a store replace its cached directory when its generation rises.

**Test:** `TestStoresReplaceDirectoryOfAbandonedRebuild` is marked as expected to fail. A clock step gives the attempt the greater generation, and a request with an unknown history start forces each store's lookup. Without those lookups, the shard is served. The test also checks that a restart of the stores ends the outage.

**Ended in v0.6.0,** in which [every recovery creates a new cluster](../decisions/recovery-as-new-cluster.md). `test/replication/recovery` has this trigger.
