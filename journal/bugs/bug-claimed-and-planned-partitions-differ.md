# Claimed and planned partitions of an export differ

**Who found it:** a model that tested the scheduler before its release.

**How it showed:** two of four partitions ran under v0.5.0, and the others at the same snapshot after the upgrade. All exited with 0, and 1,709 of 8,000 pages were exported twice. With some partitions from `GET /v1/export` and the others from the command, pages were also missing.

**Cause:** a plan gives a partition consecutive segments, but its claims were spread over the whole table.

**Fix:** the home range of a partition is the share in its plan, and the order is spread only within it. A partition loses segments only after it has claimed one, so one that uses its plan agrees with the others. One partition must still use the same way in all of its runs.

**Test:** `TestClaimedSegmentsOfLonePartitionAreThoseOfItsPlan`.
