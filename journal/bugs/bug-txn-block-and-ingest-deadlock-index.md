# A blocked domain and a large ingest deadlocked the link index

**Found by** a model testing transactions. After `block --domain`, an ingest of pages that link there stopped indexing for good. A restart did not help.

**Cause.** The link observer hides a link by rewriting the page's source cell, which is the column that it observes. A full backlog refused that write like any other. The refused rows became blocked, blocked rows admit more pages, and at ten times the limit they fill the backlog by themselves. Any observer with `ThrottlesWrites` that writes its own column did the same.

**Fix.** A prewrite names the observers whose backlog it drains, and their limits do not apply to it. A run names its observer and all that are upstream of it, which also covers two observers that write each other's columns. `verify --repair` names the link observer: quarantined pages can fill the backlog, and the repair that releases them was refused in the same way. Exempting every observer's writes was rejected, because a chain would no longer pass backpressure to its first writer.

Blocked rows are soft state, so a stuck cluster drains once it runs this code. One that 997f42e had left with 31,232 blocked pages was up to date 2 s after its start.

That left [cycles that no observer declares](bug-undeclared-observer-cycle-deadlocks.md).

**Tests.** `TestFullBacklogAdmitsTheWritesThatDrainIt`, `TestFullBacklogAdmitsRewritesOfBlockedLinks` and `TestRepairReleasesQuarantinedPagesThatFillTheBacklog`.

**Cost.** One field in each prewrite of an observer. An observer that notifies more of its own rows than it processes is no longer bounded by `--max-backlog`.
