# Concatenated wget files without their requests committed the tail of a retry

**Found** by a model that concatenated only those rotated wget files that had no request. A page went from 30 links to 7, although the same files as separate arguments left it unchanged.

**Cause.** Only the first exchange of a stream counted as the start of a file, and two responses in a row counted as a sign of removed requests even if a `warcinfo` record was between them.

**Fix.** The first exchange after each `warcinfo` record starts a file, and only two responses of one file show that its requests were removed.

**Test.** `TestEachConcatenatedWgetFileStartsWithoutItsRequest` in `crawl/input`.

**Cost.** If a tool has removed the requests, the only response of a wget file is `request_missing` in a concatenation too, as it is in a separate file.
