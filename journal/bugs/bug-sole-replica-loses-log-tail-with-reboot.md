# With one replica, a damaged end of the log and a reboot silently lost commits

**Found by** a model that fixed [the same damage without a reboot](bug-known-log-tail-loss-is-silent.md). The store served the value from before its last commit.

**Cause.** The only records of the synced length were in the damaged bytes, and in the restart record, which a reboot erases. The log then looked like one with a torn write.

**Fix.** After the fsync of the segment, and before the acknowledgement, the log syncs a *tail mark* in its `CONTROL` file. A log that ends before its mark creates `LOST_WRITES`. The two writes cannot share an fsync: a mark that became durable first would report a loss after a plain power failure.

The Raft log does this for groups of one or two voters, so a sole coordinator is covered too. The catalog does it for every edit, since log entries and run files are deleted after one.

**Test.** `TestSoleReplicaDetectsLostTailAfterReboot`, for a store's log, its catalog and a coordinator's log. All three cases fail if the mark is ignored.

**Cost.** A second fsync for each append to a group of one or two voters, and for each edit of the catalog. Appends to larger groups are unchanged. The data directory has version 6.
