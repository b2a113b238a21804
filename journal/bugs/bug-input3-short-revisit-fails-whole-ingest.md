# One revisit of a short body failed the whole ingest

**Found** by a model that tested [the length checks](bug-warc-length-ends-in-payload.md), with intact files of `wget --warc-dedup`. `ingest` failed on every retry with "resolved records gave 3 outcomes for 4 revisits". No release had this.

**Cause.** Resolved revisits, and the originals of a pipe or upload, are written as WARC streams and read again. Those reads ran the checks for a crawler's files, without the IDs and gzip members that satisfy them. A short body then swallowed the next records. Likewise, a wrong block digest hid all later originals of a pipe, and a revisit whose HTTP header resembled a WARC header failed the ingest.

**Fix.** The reader has `HasTrustedFraming`, which takes each `Content-Length` as it is. Every read of the resolver's own records and of deferred responses sets it. Adding a block digest to each record would have cost a hash, and left the wrong digests and the revisits.

A related mistake: only the last two gzip members were remembered, so after a lookahead no record counted as filling its member, and a wrong block digest cost the rest of the file. The starts of the members are now kept until the reader passes them.

**Test.** `TestShortBodyOfOriginalCostsNoOtherRevisit`, `TestWrongBlockDigestCostsNoLaterOriginalOfStream` and `TestRevisitWhoseHTTPHeaderResemblesRecordHeaderIsResolved` in `crawl/revisit`; `TestRecordThatFillsMemberIsAcceptedAfterLookahead` in `crawl/input`.

**Cost.** 8 bytes for each of up to 135,168 members of a compressed input.
