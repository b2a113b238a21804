# A damaged staged file stops its store at every start

**Who found it:** a model testing the [quarantine of damaged replicas](bug-storage-damage-in-two-shards-deadlocks-start.md).

**How it showed:** a store was killed during an initial load, and its files were damaged. It exited at every start with `the file belongs to an unfinished import`, long after its peers had finished the load and replaced those files. Nothing was lost. v0.4.0 fails too.

**Cause:** a staged import is a catalog record without a replica, and the quarantine refused those.

**Fix:** a staged file counts as a file of its shard's replica, which is quarantined. A repair resumes that replica. Otherwise the unchanged check of copies applies, which requires a quorum of peers whose import has finished. The replica is deleted, and then the staged record, before the file's number is released. After a crash between the two, the record has no replica, and is removed without a check like any such record.

**Rejected:** removing only the staged record. The store may be one of two that have acknowledged the files.

**Cost:** the replica is transferred whole. While the import is unfinished and no peer has the file, the store waits or exits as for any other damaged file.

**Tests:** the three in `test/replication/shipping/staged_damage_test.go` fail without the fix.
