# Input that has the bytes of another input

A reader sees only bytes. If two histories write the same bytes and need different results, every reader is wrong about one. Each test below, in `crawl/input/undecidable_test.go`, builds both and requires them to be equal.

| Fault | Input with the same bytes | Read as | Test |
|---|---|---|---|
| A wrong bit that no checksum or digest covers: in JSON Lines or a WARC header, plain or [in a zstd frame without a checksum](../bugs/bug-zstd-frame-without-checksum.md) | The intact file with that text | That file | `TestFlippedBitInPlainInputHasBytesOfIntactFile`, `TestFlippedBitInLineOfZstdFrameWithoutChecksum` |
| A wrong bit in an HTTP header that only the block digest covers | A record whose header a tool has serialized again | That record | `TestFlippedBitInHTTPHeaderHasBytesOfEditedRecord` |
| Zeros have replaced the last records, or the file is cut before them | A shorter file, with or without padding | That file | `TestZeroedLastRecordHasBytesOfPaddedFile` |
| [A too short length](../bugs/bug-warc-length-ends-in-payload.md), without a digest, that ends at a terminator and a record in the payload | Two intact records | Two records | `TestTooShortLengthThatEndsAtTerminatorInPayload` |
| The request of a POST is not in the input, and nothing shows that it is absent | A crawl of GETs without requests, or a plain pair | A GET | `TestInputWithoutPOSTRecordHasBytesOfCrawlOfGETs` |
| A site has read the running crawl's file, serves records with its IDs, and the crawler is killed in that download | A killed crawler that appended records after a restart | One rejection, and the records | `TestForgeryWithCrawlersIDHasBytesOfRestartedCrawl` |
| [An overwritten member](../bugs/bug-warc-damage-rejects-rest.md), after which no record has a known ID | An overwritten download that ends after one of its own members | One rejection of the rest, with the offset from which to recover it | `TestOverwrittenMemberHasBytesOfCutDownload` |

In all but the last two, a refusal would refuse intact files, so they are beyond the fault model.

In the last two neither file is valid, and the exit code is 1. The overwritten member is a detected fault: nothing wrong is committed, and the rejection names the remedy. The forgery is a trade-off. Resuming only at an offset that the user passes would prevent it, but would cost the rest of every damaged file of wget or Common Crawl. So is a POST's response that is the first record of a file whose rest is unreadable: skipping it would skip every response before the damage in a file without requests. Each has the bytes of a damaged file whose intact records `ingest` [promises to commit](../../docs/reference/input.md), so no reader keeps both promises. Killed crawlers and damaged files are ordinary, and the two wrong readings need a coincidence besides. So the records are committed, and the README lists the risk as `damaged-warc-commits-wrong-page`.

## Attempts to close it

Neither half can be closed without dropping the intact pages of ordinary damaged files.

| Half | Proof | Rule | Cost |
|---|---|---|---|
| The response to a POST | `TestResponseToPOSTBeforeUnreadableRequestIsNotCommitted`: a file that is truncated in that request is also a truncated crawl of GETs without requests. | Skip every response of a damaged file without a readable request. Built. | Such a file loses all its pages. 13 tests of damaged input fail. |
| | | Skip only a file's sole response. Built. | Nine fail, such as `TestCutInputYieldsNoPartialPage`, and two damaged requests still give a wrong page. |
| The forgery | `TestForgeryWithCrawlersIDHasBytesOfFileWithCorruptMember`: any file that continues after a corrupt member is also one whose download was overwritten with that member. | Resume only at an offset that the user passes. | One flipped bit costs the rest of a file of Common Crawl or wget. |
| | | Never resume within the declared length of a record. | It loses the records that a wrong length covers, and leaves the forgery after a damaged header. |

No stronger secret exists: a site that can read the file reads all that the crawler has written. So a crawl's files must not be served while it runs.

## Cases that were decidable

| Case | Now | Test |
|---|---|---|
| A wrong bit in a plain record with a block digest was committed. | The record is rejected unless its payload digest matches, and is no original of a revisit. | `TestBlockDigestDetectsFlippedBitInPlainInput`, `TestCorruptRecordIsNoOriginal` |
| The search for the end of a record with a wrong payload digest stopped at 33 MiB or at its budget, and the forged records were read. | An incomplete search counts as damage. | `TestIncompleteLookaheadForgesNoPage` |
| [Overlapping fetches without IDs](../bugs/bug-overlap-without-ids-resembles-pairs.md) | `request_ambiguous` | `TestOverlapAfterRotationHasBytesOfPlainPairs` |

A wrong payload digest alone [also rejects a plain record](../bugs/bug-payload-digest-ignored-in-plain-warc.md), unless its body was compressed or truncated, since a writer may digest the downloaded bytes.

## The overrides

`--assume-get` can commit the response to a POST, and `--ignore-digests` a corrupt page or a record from a payload. Only the user knows how the file was made, so both are off, and each refusal names the one that applies.

## Closed after v0.4.0

Two narrower rules [closed both halves](../bugs/bug-open-damaged-warc-commits-wrong-page.md), apart from a download whose own header is overwritten.
