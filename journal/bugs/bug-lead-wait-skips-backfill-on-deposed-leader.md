# Wait returned before a backfill if a deposed leader answered

**Found by** a model following leads in the progress code.

**Symptom.** `Register` turned `Backfill` on while the old leader was paused. `Wait` got its answer from that leader, and returned with 0 to 2 of 20 rows processed.

**Cause.** A progress response needed no confirmed leadership, because a watermark was taken to stay true. A new backfill resets it.

**Fix.** `Wait` allocates a timestamp at its call, and accepts only a progress that is stable at it. `GetWatermark` cannot wait, so for an observer with `Backfill` a leader whose registration has none confirms its leadership first.

**Tests.** `TestWaitIgnoresProgressFromBeforeItsCall`, `TestDeposedLeaderDoesNotDenyBackfill`.

**Cost.** One timestamp for each `Wait`, and at most one more round of stable timestamps.
