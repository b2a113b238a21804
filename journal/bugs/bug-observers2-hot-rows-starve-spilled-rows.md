# Frequently written rows kept spilled rows on disk

**Found by** a model testing observers.

**Symptom.** An observer had 30,000 spilled rows and runs of 3 s. While 30 other rows with keys of 1,000 bytes were written 20 times a second, about half of the spilled rows were not observed in 90 s, with one of eight worker slots busy. No change was lost.

**Cause.** A reload or backfill step needs a queue of at most a quarter of the limit, and every notification counted. A claimed row always has those of one run's duration, which neither a spill nor coalescing removes.

**Fix.** `measureRunnable` counts at most two notifications of a claimed row. The spill limit uses the same measure, so a reload still causes no spill. Rows that are not claimed count in full, since a spill can free them. Only the leader's planning changes, not the watermark.

**Tests.** `TestWritesToClaimedRowDoNotStopReloads` and `TestWritesToClaimedLongRowDoNotStopBackfill`.

**Cost.** A queue can hold up to its limit in addition to the redundant notifications of claimed rows. Each planning pass visits the claimed rows. Neither was measured.

Many distinct rows [had the same effect](bug-many-hot-rows-starve-spilled-rows.md).
