# A revisit of a response with an ambiguous path stayed unresolved

**Who found it:** a model testing the latest fixes.

**How it showed:** a crawler fetched `/docs\page`, and recorded `/docs/page` as its revisit. That page was missing from the index, with exit code 0.

**Cause:** the fix of [the escaped dot segment](bug-clients4-wget-escaped-dot-segment-deletes-page.md) skipped such a response by its WARC header, so it was never parsed as an original.

**Fix:** the response is parsed, and only its own change is skipped. Its keys as an original have the URI as recorded, so a search by the normalized URL does not find it. A 304 never confirms it. If its request may not be a plain GET, only an equal payload digest makes it the original.

**Tests:** `TestResponseWithAmbiguousPathIsOriginalOfOtherURL`. `TestRecordWithAmbiguousPathIsNoCaptureOfNormalizedURL` and `TestScriptResponseWithAmbiguousPathIsNoOriginalWithoutDigest` check the restrictions.

**Cost:** such a response with an invalid HTTP header is rejected like any other, instead of skipped.
