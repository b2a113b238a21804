# Partitioned exports get 429 early, and their retries prolong it

**Who found it:** a model testing the operator's tools saw 429 for sequential exports, and a partitioned export that kept retrying with 20 MiB free.

**Causes:** the partitions agree on boundaries through plans that the cluster stores until the safe point passes them.

- The limit of 256 counted plans, and an export stores one for each of four tables. So the 65th export was refused, with a message that named 256. Backups shared that count, so a holder of a read token could prevent them.
- A refused request kept its snapshot pinned for a minute, and the command retries sooner. The safe point then stood still, so neither plans nor garbage could be deleted, and the refusal had no end.

**Fix:** exports and backups each have a limit of 256 jobs. The rows keep their names, so partitions that start on both sides of an upgrade agree. A refused plan releases its pin, so the export ends with `snapshot_too_old` at the latest after the retention period. The error says that an export without partitions writes nothing.

A disk with 24 MiB or less still takes no plan. Boundaries that are computed without a write would differ from those that another partition has stored, and rows would be missing.

**Tests:** `TestPlansOfExportsAndBackupsHaveSeparateLimits` and `TestRefusedPlanOfExportKeepsNoPin`.

**Cost:** up to 1,280 stored plans instead of 256.
