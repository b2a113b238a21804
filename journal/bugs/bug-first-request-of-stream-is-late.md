# A pause in a stream turned the answer to a POST into a page

**Found** as a documented limit, by the model that fixed [requests out of reach](bug-request-out-of-reach.md). On a pipe or an upload, a response was committed if the stream's first request came over 1 to 2 s or 16,384 records later.

**Cause.** A timeout or a full window ended the wait, and the end of the wait meant GET. The same mistake had three more triggers:

- After a failed GET of the URL, the timeout of a minute committed a response whose own POST came later.
- A stream that failed between a response and its request was treated as complete.
- A file that was cut inside its first request counted as one without requests.

**Fix.** No timeout decides an outcome. A response waits for its request, a full window or the end of the stream. After a second, the records behind it are delivered first. They keep counting towards the window, so its reach does not depend on that moment.

A response that the window forces out without a request goes to a temporary file, parsed. At the end of the stream those are committed, unless it has failed or has had an unmatched request that is no GET of a page. Then they are `request_missing`. Refusing them at the first request of any kind would be simpler, but would lose the pages of `cat without-requests.warc with-requests.warc`.

The earlier verdict was that no fix exists, since the stream equals one without requests until the request comes. That shows only that such a stream cannot be both live and right.

**Test.** `TestFirstRequestOfStreamIsLate`, `TestInterruptedStreamCommitsNoResponseWithoutRequest` and `TestDeferredResponsesKeepTheirOutcomes` in `crawl/input`. `TestRecordsArriveWhileReaderBlocks` and `TestReaderErrorIsReturnedAfterCompleteRecords` required the bug, so their responses now have requests. `TestResponseWaitsForItsRequestWhileReaderBlocks` pauses for an hour.

**Cost.** A live stream of responses without requests commits them only when it ends, and `ingest` says so once. Beyond the window it needs room in `TMPDIR`, and fails at half of the free space. An upload of that kind is committed after its last byte, so a proxy waits longer for the response. In a live stream with requests, a response that is matched only by a guess waits for the window instead of a minute.
