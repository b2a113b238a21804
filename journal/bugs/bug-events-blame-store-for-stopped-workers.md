# `events` blames a store for stopped workers

**Who found it:** a model testing the console.

**How it showed:** after all workers were paused for 20 s, the only event was a lag "on" a healthy store.

**Cause:** the recorder ignored workers.

**Fix:** the end of a worker's lease and its return are `node_state` events. The message of a lag during which no worker ran says so. Its field `store` remains the leader of the shard.

**Test:** `TestLossAndReturnOfWorkerAreEvents`, `TestLagWithoutWorkersNamesThatCause`.

**Cost:** none. A new leader of the coordinators knows only the workers that it has seen.
