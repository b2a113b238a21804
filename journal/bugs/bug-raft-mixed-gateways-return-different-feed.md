# Old and new gateways return different lines for a page

**Who found it:** a model testing rolling upgrades with a history checker.

**How it showed:** before `upgrade finalize`, only a new gateway printed `erased_digest` for a blocked page. One feed request had two results.

**Cause:** the digests and the `*_remainder_ns` and `*_digits` fields had no gate, because v0.4.0 could read them without an error.

**Fix:** below cluster version 8, a block and a revert store no digest, and an ingest drops it, as v0.4.0 does. Exports and feeds have the derived fields and the new Parquet columns only at snapshots that have the cell `referrer_partition`, which a gateway writes at that version.

Gating the output by the current version was rejected: the lines of one request would change at `upgrade finalize`. The parser is not gated, so a new gateway applies the `*_remainder_ns` and `*_digits` fields of its input.

**Cost:** a page that is blocked before `upgrade finalize` has no digest, and keeps [the limits of v0.4.0](bug-unblocked-reverted-page-is-not-recognized.md). An export or feed of pages reads the metadata's shard until its gateway has seen the cell, which [it now does at its start](bug-gating-page-export-needs-metadata-shard.md).

**Test:** `TestPageFieldsOfVersion8StartAtFinalize`.
