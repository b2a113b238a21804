# `maintenance` of a zone with a slow disk skipped the check for disk space

**Found by** a model testing the fixes of `status` and the alerts.

**Symptom.** The disk of zone a was full, fsyncs in zone b took 4 s, and ingest worked. `maintenance` of b exited with 0, and every ingest got 429 once that zone had stopped.

**Cause.** The check applies only to a shard that accepts writes now, and it left stalled and lagging replicas out of that count. The admission of writes counts their disks.

**Fix.** That precondition counts every running store with space, as admission does. The quorum that remains must still be able to commit.

**Test.** `TestMaintenanceOfStalledZoneKeepsQuorumWithDiskSpace`, which failed without the fix.

**Cost.** The slow zone gets no window until the full one has space. A store that is `suspect` counts as down, for admission too, and its zone is still accepted.
