# A truncated WARC file replaced a page with the response to a POST, or a forged record

**Found by** a model testing damaged files.

**Symptom.** One file ended inside the request that followed its only response. Another ended inside an image that contained a record with the crawl's ID. Both pages got wrong links.

**Cause.** A damaged file without a readable request counted as a crawl of GETs. Reading resumed at a known ID, also within the declared length of the damaged record.

**Fix.** A response is `request_missing` if damage of an unknown record type can hide a request beside each response of its file. Two adjacent responses, or a response at both ends, show that the writer records none. Within a declared length, reading resumes only where a digest or a compressed member shows the true end.

**Tests.** `TestResponseToPOSTBeforeUnreadableRequestIsNotCommitted`, `TestForgeryWithCrawlersIDHasBytesOfRestartedCrawl`, `TestRecordsWithinDeclaredLengthAreReadOnlyAfterDigestMatch`. Five tests of framing have one response before their damage, and now pass `AssumesGET` with the same assertions. `TestCutDownloadForgesNoPage` appends records past the declared length.

**Cost.** A file without requests that is cut in the header of its second record needs `--assume-get`. Records that a writer appended after a cut one are not read as far as its declared length; the rejection names their range. A download whose header is overwritten too remains undecidable.
