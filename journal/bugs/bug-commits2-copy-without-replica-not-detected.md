# A rebooted copy that predated its replicas was not detected

**Who found it:** a model testing the [commit registry](../decisions/commit-registry.md).

**How it showed:** with one replica, an empty store was copied while it ran, and then received all shards from a drained store. Both returned to their copies after a reboot. The empty one ran without `LOST_WRITES`, no shard was available, and `recover-shards` found nothing to do.

**Cause:** the check of registered commits at a store's start compared only the logs that the store had.

**Fix:** a store has also lost writes if it has no replica, log or tombstone of a shard in which it is a voter and the registered holder of a commit. Each removal of a replica leaves a tombstone, so no current directory meets that.

A copy with the tombstone of an earlier replica needed [a further fix](bug-copy-with-tombstone-not-detected.md).

**Test:** `TestRebootedCopyThatPredatesItsReplicaIsRefused`.

**Cost:** none in plain use. Only a store that lacks such a replica lists the shards at its start.
