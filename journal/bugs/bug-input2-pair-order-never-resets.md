# One response-first pair changed the order of a whole stream

**Found** by a model that tested the fixes of crawl input. In a request-first stream without `WARC-Concurrent-To`, each GET next to a POST or HEAD of its URL was skipped as `non_get`. No release had this bug.

**Cause.** While responses counted as first, no response was paired with an earlier request, and only such a pair changed the order back.

**Fix.** The order becomes unknown, as at the start of a stream, in two cases. A response without a request has a request for its URL before it and an unmatched one for another URL after it. Or the order came from a pair with IDs, and a response lies between two requests for its URL that name no record. A reset at every `warcinfo` was not used: the Scrapy example writes none.

**Test.** `TestOrderOfPairsFollowsTheStream` in `crawl/input`.

**Cost.** On a live pipe, the response at the change of order can wait 1 to 2 minutes.

**Not covered.** A file without IDs that starts with a response, followed in the same second by further fetches of that URL, also reads as response-first up to the next URL. Its records do not tell the two apart. It was [fixed later](bug-leading-response-shifts-pairs.md).
