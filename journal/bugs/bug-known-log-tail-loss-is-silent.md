# With one replica, a zeroed end of the log silently lost commits

**Found by** a model testing the documented limits. The store served 4 of 10 confirmed pages, with the same `index_id`.

**Cause.** The restart record showed the loss, but that only withdrew the proof, and a sole voter has no peer to recover from.

**Fix.** The node writes the evidence to `LOST_WRITES` before the record is replaced, so a second start or a reboot does not forget it. That covers the catalog and coordinators too. While the file exists, a replica does not recover if it and the lost voters are a quorum. The node exits, naming the log file and the way out. The file is deleted once the node has caught up.

The operator of a store accepts the loss by renaming the file, and the store then starts a new history before any replica recovers. A flag was rejected: left in a configuration, it would accept the next loss too. A sole coordinator is rebuilt instead.

The test for a sole coordinator failed at first. With no witness it had no incarnation, and inherited its bounds without any check of its log. That check no longer depends on an incarnation.

A log that merely differs from the record may have been continued on another machine. That is evidence only if the coordinators know no later incarnation.

**Tests.** `TestSoleReplicaWithLostWritesServesOnlyInNewHistory` and `TestSoleCoordinatorWithLostWritesExits`. `TestSoleReplicaReturnsFromAnotherMachine` and `TestReplicaRecoversLostWritesFromItsPeers` check that nothing else is refused.

**Cost.** The store stays down until an operator decides.

A reboot erases the record; [a tail mark](bug-sole-replica-loses-log-tail-with-reboot.md) covers that case.
