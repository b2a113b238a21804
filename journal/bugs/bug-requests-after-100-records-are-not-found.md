# Requests after a file's first 100 records are not found for other files

**Status:** open, as `requests-after-100-records-are-not-found`. v0.4.0 has this bug.

**Who found it:** a model testing WARC input, with synthetic files.

**How it showed:** a file began with 120 DNS responses, and ended with a POST whose linked response was in the next file. That response replaced the page, and `ingest` exited with 0. With 90 DNS responses, or the first file as a pipe, it was skipped.

**Cause:** `Resolver.IndexRequests` ends the search of another file after `maxRecordsBeforeRequest` records of any type without a request.

**Fix:** none was tried, for lack of time to test one. Counting only HTTP responses would cover this trigger, but not a file that begins with 100 of those.

**Test:** `TestPOSTInOtherFileIsFoundAfterManyOtherRecords`, marked as expected to fail.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
