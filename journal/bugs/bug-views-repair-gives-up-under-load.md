# Under load, a repair gave up without correcting any count

**Found by** a model testing the views.

**How it showed.** With an empty table `xt` and 100 page changes a second, `verify --repair` exited with 1 after 400 of 290,000 corrections.

**Cause.** An iteration that found a defect corrected only defects. Each update of a damaged summary made a new one, so all eight iterations were spent on them.

**Fix.** Only defects outside the ranking views postpone the amounts. What a rebuilt summary changes in them is found by the next iteration.

**Test.** `TestRepairCorrectsRankingAmountsBesideDefects`.
