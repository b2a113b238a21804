# A pin yields to a store that restarts during a compaction

**Who found it:** a model testing the fix in [bug-stress-pin-yields-to-discarded-compaction.md](bug-stress-pin-yields-to-discarded-compaction.md).

**How it showed:** on low disks without writes, a cursor got 410 after a store was killed during a compaction and started again.

**Cause:** the first heartbeat precedes the opening of the engine. It reported the compaction's leftover output as used space, and no overhead, so the disk seemed to be filling.

**Fix:** that heartbeat sets `DiskStatus.is_overhead_unknown`, and the coordinator measures no loss by it.

**Test:** `TestPinDoesNotYieldToFilesThatRestartedStoreHasYetToDelete`.

**Cost:** none.
