# A wrong bit under a payload digest was committed

**How it showed.** One bit of a link was flipped in a plain WARC file whose response has only a `WARC-Payload-Digest`, as Heritrix writes it. `ingest` exited with 0, and indexed a link to another URL. The manual listed only bits that no digest covers as undetectable.

**Cause.** `IsCorrupt` required a `WARC-Block-Digest`, because a writer may digest a body before it decompresses it.

**Fix.** That exemption now applies only if the HTTP header names a compression, or the record is truncated or segmented. Any other response or resource that matches no digest is rejected, and `--ignore-digests` accepts it. Input with a checksum is read as before.

**Tests.** `TestPayloadDigestDetectsFlippedBitInPlainInput` failed before the fix. `TestPayloadDigestOfDecodedOrTruncatedBodyRejectsNoPage` covers the exemptions.
