# A too short Content-Length let a payload forge records

**Found** by the model that fixed [forged pages](bug-known-crawled-warc-forges-pages.md). If a writer miscounts, a record can end where its payload continues with a terminator and records of the site's choice.

**Cause.** A digest was checked only if the block contained a WARC header. Here the header follows the block.

**Fix.** If a header shares no random ID with those before it, the previous record's `WARC-Block-Digest` is checked. A mismatch counts as damage, unless the payload digest matches or the record fills one compressed member. One record of the test corpus has a wrong block digest and a right payload digest.

Hashing on until the digest matches would be exact, but would stall a live stream at each wrong digest.

**Test.** `TestDigestShowsTooShortLengthThatEndsInPayload`, `TestWrongBlockDigestCostsNoRecordThatIsShownToBeOwn`.

**Cost.** Such records are hashed, unless they fill a member. A file with wrong digests, no shared IDs and no member for each record has its rest rejected.

## Records without a block digest

A later model built the exact check for these. If the next header shares no random ID, and the payload digest does not match or the HTTP `Content-Length` is greater than the body, the reader looks up to 33 MiB ahead. If the digest matches at a later record end, or the declared length ends at one, the bytes before it are payload. A mismatch alone refuses nothing, since writers disagree on what a payload digest covers.

A site chooses its HTTP length, and could aim it into a later payload. Reading therefore continues there only if the bytes before it are whole records.

**Test.** `TestPayloadDigestOrHTTPLengthShowsTooShortLength`, `TestWrongPayloadDigestOrShortBodyCostsNoLaterRecord`.

**Cost.** Such payloads are hashed. A live stream without block digests, shared IDs or a member for each record waits for the lookahead. The lookahead stops for a while once it has read twice the input plus 66 MiB, so a file with many wrong payload digests is checked only in part. A short body whose missing length equals that of the next records costs those records, with a rejection.

## No fix is possible for the rest

Take a writer without digests that records a download without an HTTP length, and then a page. Take another that records one download, whose payload continues with a terminator and that page's record, and miscounts. Both write the same bytes. The first file must be read, so the second is too.

| Other sign | Why it shows nothing |
|---|---|
| The next record lacks the `WARC-Warcinfo-ID` of the others | The payload can start with a `warcinfo`, as a second file after `cat` does. |
| The next record starts inside a gzip member | Valid files have any member boundaries, and a live stream puts any number of records in one. |

`TestTooShortLengthThatEndsAtTerminatorInPayload` builds both files, and checks that they are equal. See [the other such inputs](../decisions/warc-ambiguous-input.md), and there the later fix for the lookahead.
