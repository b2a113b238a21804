# Gateways and Go programs of v0.4.0 keep serving after `upgrade finalize`

**Who found it:** a model testing the version gates.

**How it shows:** `upgrade finalize` succeeds while a gateway has v0.4.0. After a revert of a not-modified record, that gateway returns a `last_seen_at` that no record had. So does `linkindex.ReadLastSeenTimes` of v0.4.0.

**Cause:** `SelectFinalVersion` checked only coordinators and stores, and v0.4.0 decodes a revocation as a record.

**Fix:** `finalize` refuses while a gateway that reports to the coordinators lacks the version, and names it.

**Cost:** a stopped gateway counts for 5 s more. A first version also refused workers, which made programs of v0.4.0 with their own observers block the upgrade, although no worker reads that record. It also refused a gateway for 2 s after its upgrade, which failed a rolling upgrade under an independent checker. A gateway now reports at its start (`TestGatewayReportsItsBuildAtStart`).

The coordinators know no other Go program, and nothing stops a gateway of v0.4.0 that starts later, so [the stored form changed](bug-old-program-misreads-last-seen-time.md) too. The refusal stays, since such a gateway omits the new fields of exports and reverts no not-modified record.

**Tests:** `TestFinalizeRefusesGatewayOfEarlierRelease`, which failed without the fix, and `TestFinalVersionNeedsGatewaysButNoWorkers`.

Both tests of the rolling upgrade finalized while an old worker and gateway ran. They now require the refusal, stop that gateway, finalize, and start it again with the old binary.
