# A worker of v0.4.0 that was cut off during `upgrade finalize` wrote a tombstone without a digest

**Found by** a model testing the fixes of status and upgrades.

**Symptom.** The worker reconnected during a later `block`, and indexed it. A reverted page then stayed deleted after `unblock` and another ingest.

**Cause.** [The first fix](bug-finalize-accepts-worker-that-omits-digest.md) gated only assignments. A worker keeps its last one while no coordinator answers, and stores served any worker.

**Fix.** Claims and prewrites carry the sender's greatest cluster version. At version 8, a store grants an older sender no rows of `links`. A batch that was claimed earlier can run again at a later snapshot, so the store also refuses an older sender's prewrite that drains `links` and sets both the source and the indexed version of a page. The code is `OVERLOADED`, with which v0.4.0 releases the rows without counting a failure.

The names of the observer, the table and the columns are configuration, which the command passes to each node. That also removes the name from the coordinator.

**Rejected.**
- Refusing every old prewrite that drains `links`. The runs of applications' page observers, block sweeps and repairs also drain it, and a page observer may submit pages.
- Recognizing the run by its ack. The observer is weak, and writes none.
- Storing the requirement in the registration. Old workers register too, and merges, backups and restores would each need a rule.

**Tests.** `TestFinalizedClusterGrantsNoClaimToWorkerOfEarlierRelease` and `TestFinalizedClusterRefusesPageRewriteByWorkerOfEarlierRelease`. Each failed without its check.

**Cost.** Two protobuf fields, which v0.4.0 ignores. After `finalize`, a repair by v0.4.0 fails if it would apply a block to a page. A run whose prewrite precedes `finalize` still commits: its block is from before `finalize` too.
