# Wait returned before a backfill if it joined an earlier poll

**Found by** a model following leads in the progress code.

**Symptom.** On a slow link, `Wait` returned with 8 to 12 of 30 rows processed.

**Cause.** Concurrent waiters share a poll, which may have begun before `Register` turned `Backfill` on.

**Fix.** That of [the deposed leader](bug-lead-wait-skips-backfill-on-deposed-leader.md): the progress must be stable at a timestamp from the call.

**Tests.** `TestWaitIgnoresProgressFromBeforeItsCall`.
