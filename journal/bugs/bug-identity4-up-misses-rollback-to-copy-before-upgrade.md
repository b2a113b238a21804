# `up` missed a rollback to a copy from before the upgrade

**Who found it:** a model testing rollbacks of `up`.

**How it showed:** the directory of an earlier release was copied, upgraded, given 100 pages and put back, without a reboot. `up` served the former `index_id` without a warning.

**Cause:** the copy had no [`runs.json`](bug-operator3-up-misses-rollback-to-earlier-run.md), so it got a new random ID, and looked like a new cluster.

**Fix:** a directory without that file takes the node ID of its first store, if it has one.

**Test:** `TestClusterStartsNewHistoryOnCopyOfEarlierRelease`.

**Cost:** one file read at each start.

**Not covered:** if only the nodes' directories are put back and `runs.json` stays, `up` sees no rollback. As after a reboot, [the checkpoints](bug-undetected-rollback-keeps-checkpoints.md) are refused. On real processes, with a copy of a stopped and of a running `up`, the `index_id` stayed, but `ingest --checkpoint` failed and the earlier snapshot got 410.
