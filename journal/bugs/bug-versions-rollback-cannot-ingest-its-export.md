# v0.4.0 misreads a revoked not-modified record

**Who found it:** a model testing page versions, and one testing backups (`backup-revert-before-finalize-writes-record-that-v040-rejects`).

**How it showed:** after a revert before `upgrade finalize`, v0.4.0 reported a `last_seen_at` that no record had. Each ingest of its own export got HTTP 500.

**Cause:** the revoking form of the record had no gate. v0.4.0 exports its rank as a time, and cannot decode the value when that time ties.

**Fix:** below cluster version 8, `revert` leaves not-modified records unchanged, and an ingest ignores `not_modified_revoked_before`. Refusing the revert was rejected, since v0.4.0 accepts it.

**Cost:** until `upgrade finalize`, the records of a reverted crawl postpone `expire`.

**Test:** `TestPageFieldsOfVersion8StartAtFinalize`.
