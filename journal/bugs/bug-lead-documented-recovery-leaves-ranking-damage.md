# The documented recovery could leave the ranking views wrong

**Found by** a model following the recovery manual.

**How it showed.** After `recover-shards`, `verify --repair` printed `ok`. After the replay and `wait`, `verify` failed, and some exported targets lacked anchors.

**Cause.** That of [the repair that left wrong anchors](bug-views-repair-reports-success-with-wrong-anchors.md), shown by a real recovery.

**Fix.** The same.

**Test.** `TestRepairVerifiesTheResultOfItsRankingCorrections`.
