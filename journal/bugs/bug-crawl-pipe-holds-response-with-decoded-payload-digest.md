# A pipe held a valid response until the next record

**Found by** a model testing the fixes of the crawl readers.

**Symptom.** A compressed response whose only digest is that of the decoded body was not sent until more input arrived.

**Cause.** The search for a wrong length looked ahead whenever no digest matched, and such a digest never does.

**Fix.** After an exact terminator, the reader waits only if a digest of the stored bytes differs.

**Tests.** `TestRecordWithDigestOfDecodedBodyNeedsNoLaterInput`.
