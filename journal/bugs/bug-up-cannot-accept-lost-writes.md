# `up` did not start after its directory was rolled back to a snapshot

**Who found it:** a model testing the fixes for lost writes.

**How it showed:** a snapshot of a running local cluster was put back without a reboot. All three coordinators exited with "lacks writes that this node had synced", and `up` kept restarting them. 997f42e served the snapshot.

**Cause:** since [stores on old copies no longer recover from each other](bug-followup-stores-on-old-copies-recover-from-each-other.md), neither do coordinators. Their remedy is `--rebuild-from`, which `up` could not pass.

**Fix:** if a coordinator exits with that error during the start, `up` stops all nodes, moves the coordinators' directories aside, rebuilds the group and accepts the loss on each store. The snapshot is so served with a warning and a new `index_id`, which 997f42e left unchanged. The directory `rebuilding` makes an interrupted attempt continue at the next start.

A flag was rejected: a copy of the stopped cluster, or this one after a reboot, is served without any. If only a store has lost writes, the directory was not rolled back as a whole, and the store still refuses.

**Test:** `TestClusterStartsAfterAllCoordinatorsLostWrites`, with one store, with three over TLS, and with only the coordinators rolled back.

**Cost:** none in plain use.
