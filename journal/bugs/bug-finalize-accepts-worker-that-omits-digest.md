# A worker of v0.4.0 wrote block tombstones without a digest after `upgrade finalize`

**Found by** a model testing the operator's tools.

**Symptom.** The rolling upgrade missed a worker, and `finalize` exited with 0. A reverted page that was blocked afterwards stayed deleted after `unblock` and another ingest.

**Cause.** The worker of the observer `links` writes the tombstone, and v0.4.0 has no digest. be567b0b had [removed all workers](bug-gating-old-gateway-serves-after-finalize.md) from the check, since none reads the new records.

**Fix.** From cluster version 8 on, the coordinators assign no stores to such a worker for that observer, also if it starts later. They do not list it for that observer, so `status` and `CutwaterNoWorker` count only workers that index. Their leader logs its name once a minute. `finalize` fails if that would idle every running worker of the link index.

**Rejected.** Refusing every old worker of `links` would let each program that calls `RunWorker` block the upgrade, although v0.4.0 has programs rebuilt last. An error from `AssignStores` would end such a program with its own observers.

**Tests.** `TestFinalizedClusterAssignsNoPagesToWorkerOfEarlierRelease` and `TestFinalVersionLeavesAWorkerOfTheLinkIndex`. Both failed without the fix.

**Cost.** Old workers add no indexing capacity after `finalize`. An application's observer that is named `links` is treated alike. An old worker keeps its stores until its next report, so [the stores check it too](bug-reconnected-old-worker-omits-digest.md).
