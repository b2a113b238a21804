# A downloaded WARC file forged and deleted pages of other sites

**Found** by a model that tested the documented limits. wget was killed while it recorded a `.warc.gz` for download, and `ingest` committed the records in that download.

**Cause.** After damage, both the search for a gzip member and the search for a version line ran through the damaged record's payload. A site chooses those bytes, checksums included.

**Fix.** After damage a record is read only if its header has a version 4 UUID from the damaged header, the previous one or the latest `warcinfo`. The same mistake was in four more places:

| Trigger | Now |
|---|---|
| A cut WACZ file was read by the directory of a ZIP file that it had downloaded | Entries must follow each other from byte 0, each with a size that its local header or its checksum confirms. |
| A WARC file with a damaged start, or after JSON Lines, was read as lines, payloads included | A `WARC-` line or leading zeros end the input. |
| A cut plain record was followed by another file, and its declared end lay in a later payload, so no damage showed | A block that contains a WARC header must match its digest. Without one, it must not end inside a record. |
| The search in compressed JSON Lines | Only a member of known extent is skipped. No line has a secret, and we see no proof that a site cannot steer the Huffman codes of its text. |

**Test.** `TestCutDownloadForgesNoPage` and the other tests in `crawl/input/forgery_test.go`, and `TestUploadWhoseRestIsRejectedGetsItsResponse`. Older tests of recovery now give their records an ID, or accept a rejection of the rest.

**Cost.** Fewer records are recovered, always with a rejection. A file that was appended to a cut one is not read, nor is the rest of a file without random IDs.

The 20 files of the test corpus give the same five views as before, from files and from a pipe. `wrong-length.warc` has one skipped request fewer, since its IDs are of UUID version 1. A test file with a cut second member and three appended records without random IDs gives 1 page instead of 4.

## Rejected options

| Option | Why not |
|---|---|
| Never search in a member that is well-formed up to the end | A cut file with another appended is not. |
| Trust members that continue unbroken to the end | A cut can fall on a boundary of the download. |
| Trust a matching length in the gzip trailer | A site can guess it. It counts only if the content is whole records without gzip magic. |
| Verify every digest | `wrong-gzip-members.warc.gz` of the corpus has a wrong one in an intact record. |
| Reject every record without a digest that ends inside another | The first version did. A page that quotes a WARC header could then end an intact file, so the rule is limited to uncompressed input and headers with CRLF. |

Stopping early first reset the connection of an upload that was still being sent. The gateway now reads a body of known length to its end.

## What remains

A `Content-Length` that is too short, and ends where the payload continues with a terminator and a record, gives bytes that are a valid WARC file. Only a digest can tell, and [one is used](bug-warc-length-ends-in-payload.md) where there is one. `TestTooShortLengthThatEndsAtTerminatorInPayload` shows the equal bytes. A site that can read the running crawl's own file [knows its IDs](../decisions/warc-ambiguous-input.md).
