# A node could not create its directory below an EROFS root

**Found by** a model testing the contracts of libraries. The node exited with `sync /: invalid argument` at every start.

**Cause.** A new log synced every ancestor directory, and a read-only file system may have no fsync. The node did the same with the parent of its data directory.

**Fix.** Both use `raftlog.SyncAncestors`, which stops at an ancestor that answers `EINVAL` or `EROFS`. The node has created nothing there. The data directory itself must still support fsync.

**Test.** `TestNodeStartsBelowDirectoryWithoutFsync`.

**Cost.** None.
