# A takedown beside a `wait` raises no view floor

**Who found it:** a model testing default queries read it from the code, and another showed it on separate processes.

**How it showed:** a `wait` ended during the last request of `revert`. A later shard whose quorum had resumed from VM snapshots then restarted Views below the revert.

**Cause:** `raiseFloor` skipped `WaitForLocks` if the gateway's own floor was high enough. A `wait` and the gateway's start raise that floor too, but only `WaitForLocks` raises the [view floors](bug-default-query-of-two-shards-needs-coordinators.md) of the shards.

**Fix:** it skips that call only after an earlier takedown with at least the same timestamp.

**Test:** `TestTakedownAfterWaitRaisesViewFloor` fails without the fix.

**Cost:** such a takedown asks every shard of the views, as the others do.
