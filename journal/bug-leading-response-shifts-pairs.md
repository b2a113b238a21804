# A leading response shifts the pairs of its URL (open)

**Found** by a model while it fixed [the order of pairs](bug-input2-pair-order-never-resets.md). A request-first file without `WARC-Concurrent-To` starts with a response, and its URL is fetched again in the same second, by a POST and a GET. The answer to the POST is committed as the page.

**Cause.** Each response is paired with the request after it, up to the next URL. A response-first file that lacks one request has the same records.

**Attempt.** The order is now corrected at the next URL, which limits the error to one. By then the earlier responses have left the queue. Holding each response of a first pair until the order is confirmed would delay live streams, and was not tried.

**Test.** `TestLeadingResponseIsNotPairedWithLaterFetch` in `crawl/input`, marked as expected to fail.
