# The answer to an overlapping POST replaced a page

**Found** by a model that tested [the groups of ambiguous pairs](bug-leading-response-shifts-pairs.md) with random small crawls. In files without `WARC-Concurrent-To`, the 302 to a recorded POST made a page a redirect.

| Cause | Fix |
|---|---|
| A request with a later date started a new group, although a request of the old one was unanswered. | The new group inherits the unanswered requests, and their worst kind for a minute. A response that finds no request takes the worst request of its URL in the window. |
| One pair set the order to request first, although it was a failed GET and the response of its retry. The next group then closed before its POST. | Groups close early only after a whole group has confirmed that order. |
| For a response that lacked its request, a GET from the search of the files replaced what its group showed. | The search never lowers the worst kind of the group, also for the original of a revisit. |

Keeping the old group open was the first idea. One failed fetch of a URL that is polled would then have delayed and skipped its earlier responses too.

**Test.** `TestResponseThatMayAnswerOverlappingPOSTIsSkipped` and `TestDistantGETDoesNotHidePOSTBeforeResponse` in `crawl/input`, and `TestNotModifiedConfirmsNoResponseThatMayAnswerPOST` in `crawl/revisit`.

**Cost.** Only for writers without `WARC-Concurrent-To`. After a failed fetch, a GET within a minute after a POST of its URL is skipped as `non_get`, until that URL has not been fetched for a minute.

**Measured** on 4,000 random crawls of each kind, with 2 to 7 fetches of two URLs, half of them POSTs and one in six failed. Each was read as a file and as a pipe.

| Crawl without IDs | Committed answers to a recorded POST, before | After | Skipped answers to a GET, before | After |
|---|---|---|---|---|
| No overlap or failure, either order | 0 | 0 | 0 | 0 |
| Request first, overlapping | 298 | 0 | 5,352 | 6,091 |
| The same without its first record | 296 | 27 | 4,972 | 5,578 |
| Each request right after its response | 14 | 0 | 1,996 | 2,229 |
| The same without its first record | 58 | 0 | 3,506 | 3,641 |
| Each request up to 0.3 s after its response | 98 | 91 | 4,199 | 4,469 |

The rest has [its own entry](bug-overlap-without-ids-resembles-pairs.md).
