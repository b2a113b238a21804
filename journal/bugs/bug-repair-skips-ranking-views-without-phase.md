# Verify and repair skipped ranking views that had lost their phase

**Found by** a model reading the code.

**How it showed.** In a test with a lost phase cell and an empty table `xt`, `verify` found no difference. It was not run on separate processes.

**Cause.** Without a phase, the scans skip the ranking tables. A gateway then restored the phase from table `xt` alone: with that table lost it started a second fill, and with `--ranking-views=false` it disabled the views.

**Fix.** Rows in any ranking table show that the views exist. `verify` reports the missing phase, and a repair or any gateway restores it.

**Test.** `TestVerifyAndRepairCoverRankingViewsThatLostTheirPhase`.
