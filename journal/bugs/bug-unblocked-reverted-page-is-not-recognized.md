# After `revert`, `block` and `unblock`, a record may not be recognized

**Who found it:** a model testing the fixes of reverts.

**How it shows:** the page stays deleted if its record now yields other content than the erased version. With a tombstone of v0.4.0, which has no digest, it stays deleted if the revoked version had the same fetch time and revision. Otherwise such a tombstone admits any parse of that fetch.

**Cause:** the index must tell the restored parse from a revoked one with the same two fields.

**No fix exists.** v0.4.0 wrote the same bytes whichever parse it erased. A record with other content is, byte for byte, what a revoked parse can be. Keeping the content would defeat the block. [All other cases](bug-second-revert-under-block-revokes-no-parse.md) are fixed.

**Test:** `TestTombstoneWithoutDigestAdmitsOnlyItsErasedVersion`, marked as expected to fail.
