# Prune removes the base of an increment that left no record

**Who found it:** models fixing and testing `backup prune`.

**How it showed:** a prune of the base's directory broke a chain whose increment was elsewhere, if v0.4.0 wrote that increment, if the base was read-only or its disk full, or if a merged copy had replaced the base. The copy lacked the records of later increments, and recognized its source only by name.

**Cause:** prune took the absence of a record for proof that no increment exists.

**Fix:** prune removes a backup only if every increment must have left a record. The others get `keep_unrecorded`, until the operator passes `--no-unrecorded-increments`.

- From cluster version 8 on, a manifest has `recorded_chain_id` instead of `chain_id`. v0.4.0 still read that backup, but refused it as a base. It now [refuses it altogether](bug-gating-v040-restores-backup-of-version-8.md).
- An increment of such a backup fails if it cannot write its record, unless it has `--accept-unprotected-base`.
- A merged copy no longer inherits records. It has the file `MERGED-FROM`, and can be removed only while its source exists, or after a prune has removed the source and that file. `MERGED-INTO-…` in the source leads that prune to the copy.

**Test:** `TestPruneKeepsBaseOfUnrecordedIncrementInOtherDirectory`, `TestIncrementThatCannotRecordItselfIsRefused`, `TestPruneKeepsMergedCopyThatHasReplacedItsSource`, `TestPruneOfSourceReleasesItsMergedCopies`. The first now uses a base from before the finalization, since deleting the record in a later base is the documented way to release it. The v0.4.0 binary and a read-only mount were also tried.

**Cost:** the backups from before the finalization stay until one prune has the flag. So does a copy whose source was deleted by hand, or was read-only and pruned without it. A read-only base needs the other flag.

**Rejected:** a new format version, which v0.4.0 could not restore. Exempting an increment beside its read-only base: it can be moved, and a concurrent prune does not notice it.
