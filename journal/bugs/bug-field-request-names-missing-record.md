# A request that named no record was never matched

**Found** by a model that tried the faults that other crawl tools have reported in public. pywb's request names the response that it replaced with a revisit, so a POST erased a page.

**Cause.** A record with any `WARC-Concurrent-To` had no key by URL.

**Fix.** Every record has one. A match by URL is provisional if either half names a record: the response waits on, and a match by ID replaces the guess.

**Test.** `TestPairing`. Its case of a POST that names an absent record expected the next response to count as a GET, and now expects it to be void.

**Cost.** On a live pipe such a response waits 1 to 2 minutes, as before.
