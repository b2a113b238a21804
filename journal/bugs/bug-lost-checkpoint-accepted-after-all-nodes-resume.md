# After all nodes resume from snapshots, a lost checkpoint is accepted

**Open.** **Who found it:** a model that reviewed [the proof for tokens](../decisions/tokens.md#what-no-token-can-detect), which does not cover checkpoints.

**How it showed:** all nodes return to one instant with their restart records. A feed since a later checkpoint then succeeds, and its consumer keeps the lost changes.

**Cause:** the timeline continues, and the resumed cluster soon passes the lost timestamp. To tell the two apart, each checkpoint needs a random number that is drawn after the previous one, and the cluster must remember it.

**Attempts.** The timeline ID is the only random part of a token, so both began a timeline at each checkpoint. Neither was kept.

| The token names | Result |
|---|---|
| The timeline that the checkpoint ends | The lost checkpoint is still accepted, since that ID precedes the snapshot. Each checkpoint aborts the open transactions. |
| The timeline that it begins | The same change of timeline. `POST /v1/backup/begin` repeated itself until its timeout. |

**Not built:** a second random number in the token, with a list of them on the coordinators. Nothing shows it to be impossible, but it has these costs:

- Clients of v0.4.0 reject a token with another length or kind, and their `CheckToken` one with another ID.
- The list has an entry for each batch since the safe point. At the limits, which are 64 feeds on one gateway, 10 batches a second and a named feed that lags by a day, that is 55 million.
- The checkpoints of `ingest` have no such bound.

**Also not built:** a keyed hash in the counter bits of the checkpoint's timestamp, with a new random key for each period. It keeps the token's format, and needs one entry for each period. But it misses the checkpoints of the period that contains the snapshot, and a feed would have to refuse each `since` without that hash. The tokens of `until_time` and of `until` with a query's snapshot have none, and are valid checkpoints.

**Test:** `TestLostCheckpointIsRefusedAfterAllNodesResume`, marked as expected to fail.
