# `Unregister` returned nil and left the observer registered

**Found by** a model checking the documented limits.

**Symptom.** After a merge and a split during the call, half of the table still had the observer.

**Cause.** A merge took the union of the two shards' observers, and so brought it back to rows that the call had passed.

**Fix.** [Registrations now have timestamps, and reach every shard](bug-merge-runs-backfill-twice.md), which also has the costs. A merge applies the removals of both sides.

**Tests.** `TestUnregisterSurvivesMergeAndSplit`.
