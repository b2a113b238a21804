# A lease from an earlier leader held garbage collection after its release

**Found by** `TestShortFaultRun`, in one of three runs.

**Symptom.** A minute after the last fault, the safe point was still at the start of the run. The only old pin was the one that the coordinators' leader had inherited.

**Cause.** A leader inherited one summary of all leases, with their oldest timestamp and their latest expiry. No holder could release it, and each further change of leader extended it to the expiry of the newer leases.

**Fix.** The 32 leases that end last are inherited under their own IDs, so a renewal or release replaces them. The summary covers only the others.

That alone still failed one of three runs, again with one inherited pin. Whether it was the summary or a missed release was not determined. So an inherited lease that its holder does not renew now ends after at most 40 s.

**Still open.** That bound cuts the longer pins of a stopped gateway short: `cursor-of-stopped-gateway-ends-after-failover`, with `TestInheritedLeaseLastsForItsTTL`. A complete fix must replicate each lease and each release.

**Tests.** `TestShortFaultRun`, unchanged, and `TestInheritedLeaseEndsWithItsRelease`, which tests the new functions.

**Cost.** Up to 1 KB in each entry of the collector's state.

**The test was wrong too.** With the bound, two of five runs on a loaded machine still failed, now on a live gateway's own cursor pin, 10 s older than the end of the faults. A cursor stays pinned for a minute after its last use, and the test allowed garbage collection that same minute. The time of that last use was not recorded, and v0.4.0 was not run for comparison. The step now has 20 s more if such a pin lasts through its minute, and is otherwise unchanged. It would miss a pin that is up to 20 s too long. A model that reviewed a first version, with a whole further minute, found that one too loose. The two earlier failures may have had this cause as well.
