# `maintenance` counted a store with a full disk toward the remaining quorum

**Found by** a model testing the operator's tools.

**Symptom.** The disk of zone a was full, and ingest continued on b and c. `maintenance --failure-domain b` exited with 0, and every ingest got 429 once that zone had stopped.

**Cause.** The check counted each replica that can commit, but writes need a quorum of disks that are not full.

**Fix.** The window is refused if a shard has such a quorum, and would have none outside the windows. A shard that already has none does not refuse it, since enlarging a disk may need the window.

**Test.** `TestMaintenanceKeepsQuorumWithDiskSpace`, which failed without the fix.

**Cost.** One new refusal. The full store's own zone is still accepted.
