# A rebooted copy with a tombstone was not detected

**Who found it:** a model that fixed [the copy without a replica](bug-commits2-copy-without-replica-not-detected.md).

**How it showed:** a shard with one replica left a store, the store was copied, and the shard returned. After a reboot on the copy, the store ran without `LOST_WRITES`, and the shard stayed unavailable.

**Cause:** any tombstone of the shard excused the missing replica, because a replica that is deleted to be rebuilt from a snapshot left no trace of its ID. So did any log of the shard, although the removal of a log is not synced.

**Fix:** a tombstone has the ID of the last replica that was deleted. It excuses only the replicas up to that one, and a log only those up to its own. The first attempt changed only the tombstone, and the test still failed on the log of the earlier replica. A tombstone of an earlier release has no such ID, and excuses every replica until the shard's [record is complete](../decisions/recovery-from-registry.md).

**Test:** `TestRebootedCopyThatPredatesReturnOfItsReplicaIsRefused`.

**Cost:** one field in each tombstone.
