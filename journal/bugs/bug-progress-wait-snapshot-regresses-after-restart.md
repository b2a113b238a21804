# A restarted gateway read below a snapshot of `wait`

**Found by** a model testing [the fix for a restarted gateway](bug-core-restarted-gateway-waits-for-dead-writer.md), which caused it. No release has it.

**Symptom.** A dead writer left a lock, `expire` ran, and `wait` with an earlier `through` returned a snapshot. After the gateway's restart, a default query read 7.7 s below it.

**Cause.** The restart relies on each snapshot of `wait` having been stable in all shards. But `wait` returned the gateway's floor, which `expire`, `block` and `unblock` raise without that condition.

**Fix.** The gateway keeps the greatest visible timestamp of its waits apart from the floor, and `wait` returns that.

**Test.** `TestRestartedGatewayReadsAtOrAboveSnapshotOfWait`.

**Cost.** A `wait` with an earlier `through` may return a snapshot from before a later `block` or `expire`.
