# A leading response shifted the pairs of its URL

**Found** by a model while it fixed [the order of pairs](bug-input2-pair-order-never-resets.md). A request-first file without `WARC-Concurrent-To` starts with a response, and its URL is fetched again in the same second, by a POST and a GET. The answer to the POST was committed as the page.

**Cause.** A match by URL was final at once, although a response-first file that lacks one request has the same records. Correcting the order at the next URL came too late, since the responses had left the queue. A leading request in a response-first file, and overlapping fetches of one URL, were misread in the same way.

**Fix.** The records of one URL that name no record and are close in time form a group. It has a single pairing only if it alternates and has an even length. A response that may answer another kind of request waits for the end of its group. If that is ambiguous, the request that voids most counts, and a leading response is looked up in the other files.

The first version used the worst request of the whole group. That also skipped the last GET of an alternating group, which can only answer its neighbours.

**Test.** `TestLeadingResponseIsNotPairedWithLaterFetch`, `TestLeadingResponseTakesItsRequestFromAnotherFile` and `TestNoCutOfCrawlCommitsAnswerToRecordedPOST` in `crawl/input`. The case "no IDs" of `TestPairing` required the bug: its second response may answer the POST before it, and is now skipped.

**Cost.** Only for writers without `WARC-Concurrent-To`. An ambiguous GET is skipped as `non_get`. On a live stream, the first request-first pair waits for the next fetch, and in response-first order a GET after a POST of its URL waits for the window.
