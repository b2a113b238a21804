# A plain WARC file lost every page if its lengths were slightly too great

**Found by** a model testing crawl input.

**Symptom.** Six records whose `Content-Length` was 2 too great were rejected, although their digests were right.

**Cause.** The reader accepted the shortened terminator, and kept its first bytes in the block.

**Fix.** If the terminator is not exact and the digest differs, the reader looks for a record end that a digest confirms: anywhere in the declared block, or up to 64 bytes after it. The record is read with that length.

**Tests.** `TestRecordWithWrongLengthIsReadIfDigestShowsItsEnd`, in every compression. `TestSmallLengthErrorCostsAtMostItsRecord` now requires records with a digest to be read.
