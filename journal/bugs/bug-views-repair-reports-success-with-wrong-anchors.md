# A repair reported success, and its corrections then left wrong anchors

**Found by** a model testing the views.

**How it showed.** After table `xa` lost a commit, `verify --repair` printed `ok`. After `wait`, `features` had 31 of 32 anchors, and `verify` failed.

**Cause.** The last verification counted the queued corrections as applied. That is valid only if applying an update preserves each error, which does not hold for a summary that disagrees with its overflow rows.

**Fix.** A queued correction is a difference. After an iteration that corrects the ranking views, the repair applies their queue itself, or lets the workers win, and verifies again. So `ok` describes the stored rows, also after an interrupted repair. Applying the queue also makes each run that read the damage conflict.

**Test.** `TestRepairVerifiesTheResultOfItsRankingCorrections` and `TestVerifyReportsRankingCorrectionsOfInterruptedRepair`. `TestOneRepairUnderLoadCorrectsRolledBackRankingTables` passed with 300 seeds; its six committed seeds also pass without the fix.

**Cost.** A repair that corrects the ranking views lasts until their backlog is applied, and its gateway holds up to two runs in memory. A repair of an intact index is unchanged.

**Rejected.** Writing the corrections directly. Under a steady backlog that transaction could lose every conflict with the second stage.
