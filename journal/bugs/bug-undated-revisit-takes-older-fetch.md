# A revisit without the date of its original took an older fetch

**Found by** a model fixing [the same bug for dated revisits](bug-input-damaged-original-commits-stale-revisit.md).

**Symptom.** The original of a 304 revisit was absent or damaged, and an older fetch with the same weak ETag was committed at the revisit's date. The change of a rerun only tied with it.

**Cause.** Only `WARC-Refers-To-Date` limited the fetches that a validator selects.

**Fix.** Without a valid date, the date of the record in `WARC-Refers-To` is the limit. If the input lacks that record, the validator selects nothing. [Nor does a digest](bug-dated-revisit-takes-older-header-by-digest.md).

**Tests.** `TestUndatedRevisitTakesNoOtherFetchWhileItsOriginalIsAbsent` and `TestUndatedRevisitTakesNoFetchBeforeItsUnusableOriginal` fail without the fix. `TestRevisitTakesNoFetchBeforeDateOfItsOriginal` expected this bug for an invalid date, and now expects `revisit_unresolved`.

**Cost.** A 304 that names an omitted record is unresolved even if the older fetch has the right content.

**Still open:** a revisit that has a validator, but no ID or date of its original, in `TestRevisitWithOnlyValidatorTakesNoOtherFetchWhileItsOriginalIsAbsent`. Without the newer fetch, its input is byte for byte a complete input whose original is the older one. So no reader can refuse only the first. The ETags can differ if the 304 has the digest of the older fetch or names it, in `TestRevisitTakesNoFetchWithOtherValidatorWhileLatestFetchIsAbsent`. A server may send another ETag with a 304, so that input can be complete too. A model testing damaged input found the same for a revisit that has a digest, but no HTTP header or reference, in `TestHeaderlessRevisitTakesNoOlderHeaderWhileItsOriginalIsAbsent`. Two partial remedies were rejected without being built:

| Option | Drawback |
|---|---|
| Use no validator after any damage | One truncated file of a killed crawler would block these revisits in every run. |
| Use the original's date as the `revision`, so that a rerun wins | It changes the order of versions, and a replay at a small `revision` would lose. |

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
