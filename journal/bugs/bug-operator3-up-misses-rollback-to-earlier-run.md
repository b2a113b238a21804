# `up` missed a rollback to a copy of an earlier run

**Who found it:** a model testing the operator's tools.

**How it showed:** `up` was stopped, copied, started, given 100 pages, and put back on the copy, without a reboot. It served the former `index_id` without a warning, and `ingest --checkpoint` skipped the pages.

**Cause:** a log with another salt may also have run on another machine. Only the witnesses can exclude that, and they were rolled back too.

**Fix:** `up` counts its runs in `runs.json` and beside the restart records, and rebuilds if the directory's count is lower. The record is specific to the path, so a copy that runs elsewhere does not affect the original. After a reboot, [the checkpoints themselves](bug-undetected-rollback-keeps-checkpoints.md) are refused.

**Test:** `TestClusterStartsNewHistoryOnCopyOfEarlierRun`.

**Cost:** one file write at each start. A current directory that is put back after a copy has run at its path also gets a new `index_id`, and loses nothing.
