# `up` does not start after its directory is rolled back to a snapshot

**Who found it:** a model testing the fixes for lost writes.

**How it showed:** a snapshot of a running local cluster was put back without a reboot. All three coordinators exited with "lacks writes that this node had synced", and `up` kept restarting them. 997f42e served the snapshot.

**Cause:** since [stores on old copies no longer recover from each other](bug-followup-stores-on-old-copies-recover-from-each-other.md), neither do coordinators. Their remedy is `--rebuild-from`, which `up` cannot pass.

**Fix:** none yet; the bug is **open**. The refusal is kept, because the earlier behaviour lost commits under an unchanged `index_id`. `up` needs a way to rebuild its coordinators and to accept the loss on its stores. Deleting the `LOST_WRITES` files of the coordinators, and then of the stores, made it serve the snapshot in one trial.

**Test:** `TestClusterStartsAfterAllCoordinatorsLostWrites`, which is expected to fail.

**Cost:** none.
