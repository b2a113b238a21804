# A default query after `block` waits for an older lock

**Open.** A model found it while fixing [the same wait after an empty `expire`](bug-progress-empty-expire-makes-queries-wait.md).

**Symptom.** After `block`, that gateway's default query of a cell with an older, undecided lock waits until its timeout. By the code, `unblock` and an `expire` that deletes a page do the same.

**Cause.** The gateway raises its floor so that its queries show the change. The lock may commit below that floor, so no snapshot both shows the change and avoids the lock.

**Fix.** None was tried. Reading below the floor would show blocked pages again. The commands could instead wait until all shards are stable, as `wait` does, but would then need every shard.

**Test.** `TestDefaultQueryWaitsForNoLockThatIsOlderThanBlock`, expected to fail.
