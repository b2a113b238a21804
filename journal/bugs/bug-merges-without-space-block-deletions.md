# Merges without space could block deletions

**Who found it:** a model reading [the preallocation for a backlog](bug-backlog-stalls-on-externally-filled-disk.md). It did not reach this state with real processes.

**Cause:** below half the reserve no merge runs, but indexing continues down to the headroom, and each flush adds a run. At 96 runs, admission rejected every write that notifies an observer, and so the deletions that could give the merges space.

**Fix:** lagging compactions reject no deletion while merges have no space.

**Test:** `TestLaggingCompactionsRejectDeletionOnlyIfMergesHaveSpace`, of the admission controller alone.

**Cost:** such deletions add further runs, which slow reads until space is freed. Other writes that notify an observer still wait for the merges.
