# After all nodes resume from snapshots, a lost checkpoint is accepted

**Status:** [a limit](../../docs/reference/limits.md#undetectable-cases), by the proofs below. **Who found it:** a model that reviewed [the proof for tokens](../decisions/tokens.md#what-no-token-can-detect), which does not cover checkpoints.

**How it showed:** all nodes return to one instant with their restart records. A feed since a later checkpoint then succeeds, and its consumer keeps the lost changes.

**Cause:** the timeline continues, and the resumed cluster soon passes the lost timestamp. To tell the two apart, each checkpoint needs a random number that is drawn after the previous one, and the cluster must remember it.

**Attempts.** The timeline ID is the only random part of a token, so both began a timeline at each checkpoint. Neither was kept.

| The token names | Result |
|---|---|
| The timeline that the checkpoint ends | The lost checkpoint is still accepted, since that ID precedes the snapshot. Each checkpoint aborts the open transactions. |
| The timeline that it begins | The same change of timeline. `POST /v1/backup/begin` repeated itself until its timeout. |

**No program with the released interface can refuse it.** There, the checkpoint of a batch is the token of its `until`, which may be a query's snapshot or come from `until_time`. Such a token is issued without a durable write, so [the proof for tokens](../decisions/tokens.md#what-no-token-can-detect) applies to it: a cluster that was only paused may issue the same text, and must accept it as `since`.

**No program with bounded state can, with any interface.** The VM snapshot may precede any one checkpoint, so each needs entropy that is drawn after the one before it. A token that is issued cannot be updated. The cluster must therefore tell each of n checkpoints from an equally likely alternative, which takes about n·log2(1/ε) bits for an error rate ε, as in any approximate membership test. The checkpoints of `ingest` never expire, so n has no bound.

**Not built:** that other interface, with a second random number in the token, and a list of them on the coordinators. It would cover only the tokens of that kind, and only if the hypervisor reseeds the resumed kernels. Its costs:

- Clients of v0.4.0 reject a token with another length or kind, and their `CheckToken` one with another ID.
- The list has an entry for each batch since the safe point. At the limits, which are 64 feeds on one gateway, 10 batches a second and a named feed that lags by a day, that is 55 million.
- The checkpoints of `ingest` have no such bound.

**Also not built:** a keyed hash in the counter bits of the checkpoint's timestamp, with a new random key for each period. It keeps the token's format, and needs one entry for each period. But it misses the checkpoints of the period that contains the snapshot, and a feed would have to refuse each `since` without that hash. The tokens of `until_time` and of `until` with a query's snapshot have none, and are valid checkpoints.

**Test:** `TestLostCheckpointIsRefusedAfterResumedNodesReboot` checks the action that the manual gives.
