# Programs of v0.4.0 misread the last-seen time of a reverted page

**Who found it:** a model testing [the version gates](bug-gating-old-gateway-serves-after-finalize.md).

**How it showed:** after `upgrade finalize` and a revert, a gateway of v0.4.0 returned a `last_seen_at` that no record had. v0.4.0 promises that its programs keep working.

**Cause:** the revocation was in the header of column `t`, where v0.4.0 reads the time of the record.

**Fix:** column `t` has only the encoding of v0.4.0, with the restored time. The revocation is in column `n`, which v0.4.0 ignores, and readers take the greater cell. So no writer of either release can undo a revocation.

- The stores compare only column `t`. After a conditional write, `SubmitPages` reads column `n`, and a transaction removes a revoked record again.
- The feed of v0.4.0 omits a page without a `last_seen_at` unless its indexed version was written. So the revert, and the ingest of its export, write that version again.

**Rejected:** the restored time in the header of `t`, and the revocation after it. v0.4.0 reads that correctly, but fails when it sends the restored record again, since it cannot decode a tie. A read before the conditional write would let one unavailable shard delay the records of all others.

**Cost,** by the code: one more read for each shard in a batch of not-modified records, and one more cell for each reader. A revoked record, or an exported revocation, takes a transaction. Page observers run once more for a page that has lost its `last_seen_at`.

Measured with `cutwater up` and 30,000 records, in three alternating runs on a busy machine:

| | Before | After |
|---|---|---|
| Ingest | 0.24 to 0.26 s | 0.36 to 0.37 s |
| Revert, beside a recrawl | 0.6 to 1.1 s | 1.1 to 1.5 s |
| Replay of the revoked records | 0.22 to 0.24 s | 3.1 to 3.7 s |

**Limit:** v0.4.0 does not revoke not-modified records, as its guide says. Its programs see a revoked record that they have replayed themselves, or whose replay has not returned. The next replay by a new gateway removes it.

**Tests:** `TestRollingUpgradeKeepsLastSeenTimeOfLateGateway` runs v0.4.0. It failed without the fix, as did `TestReplayOfRevokedRecordHasNoEffect`, `TestLossOfLastSeenTimeRewritesIndexedVersion` and `TestInitialLoadReplacesRevokedRecord`. The model of versions checks column `t` after each operation.
