# A lease from an earlier leader held garbage collection after its release

**Found by** `TestShortFaultRun`, in one of three runs. A model testing leases showed two of its defects on real processes, as `core-summary-lease-stops-collection` and `core-lease-of-running-client-ends-after-failover`.

**Symptom.** A minute after the last fault, the safe point was still at the start of the run.

**Causes.** A log of every long pin showed that the run's own backup held it. The harness stops the backup's gateway to end that pin, but [a lease outlives its gateway](bug-clients-gateway-restart-ends-cursor-pin.md). The backup ended 4 s before the faults, so its 62 s used nearly all of the step's minute, and a change of leader added 10 s. Three defects of the product made it worse:

- A leader inherited one summary of the leases, with their oldest timestamp and their latest expiry. Each further change of leader merged it with newer leases, so frequent changes held the safe point without limit.
- A release was acknowledged before it was stored, so the next leader could inherit the lease.
- A release that reached a new leader before its first tick was undone by the inheritance.

**Fix.** The 32 leases of a term that end last are inherited under their own IDs, and a summary covers the others. An inherited lease never enters a summary. The release of a long lease is stored before it is acknowledged, and a leader inherits before it handles any pin. The harness releases the leases of the backup's gateway, and its step has the original minute.

**What failed.** Ending inherited leases after 40 s cut the pins of a stopped gateway short (`cursor-of-stopped-gateway-ends-after-failover`), and did not touch the cause. Giving the step 20 s more made the test less strict. Both are undone.

**Tests.** `TestChangesOfLeaderDoNotExtendSummary`, `TestReleaseOfLeaseOutlivesCoordinatorLeader`, `TestInheritedLeaseLastsForItsTTL` and `TestInheritedLeaseEndsWithItsRelease`. In three fault runs, the safe point passed the end of the faults after 11 to 12 s, and before the fix after 59 s or more.

**Cost.** About 1 KB in each entry of the collector's state for each recent leader, and one log entry for the release of a long lease.
