# A too short Content-Length let a payload forge records

**Found** by the model that fixed [forged pages](bug-known-crawled-warc-forges-pages.md). If a writer miscounts, a record can end where its payload continues with a terminator and records of the site's choice.

**Cause.** A digest was checked only if the block contained a WARC header. Here the header follows the block.

**Fix.** If a header shares no random ID with those before it, the previous record's `WARC-Block-Digest` is checked. A mismatch counts as damage, unless the payload digest matches or the record fills one compressed member. One record of the test corpus has a wrong block digest and a right payload digest.

Hashing on until the digest matches would be exact, but would stall a live stream at each wrong digest.

**Test.** `TestDigestShowsTooShortLengthThatEndsInPayload`, `TestWrongBlockDigestCostsNoRecordThatIsShownToBeOwn`.

**Cost.** Such records are hashed, unless they fill a member. A file with wrong digests, no shared IDs and no member for each record has its rest rejected.

**Open.** Without a digest, the bytes are also a valid file of two records, so no reader can tell. A payload digest alone is not used, since writers disagree on what it covers. `TestTooShortLengthThatEndsAtTerminatorInPayload` is expected to fail.
