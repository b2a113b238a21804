# A ranking bucket stayed quarantined after a repair

**Found by** a model testing the views.

**How it showed.** After table `xd` lost a commit, three repairs printed `ok`, and `wait` failed each time with an invalid key.

**Cause.** A removal made a count in a domain's summary negative. Such a count goes to the overflow table, which domains lack. The correction was queued behind the failing run.

**Fix.** The negative count is dropped, so the run succeeds. The summary is damaged either way, `verify` reports it, and the repair verifies again after its corrections are applied.

**Test.** `TestDamagedDomainSummaryQuarantinesNoBucket`.

**Rejected.** Storing the negative count. v0.4.0 treats such a summary as malformed.
