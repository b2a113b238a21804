# After wget retried a download, the tail of the page replaced it

**Found** by a model that tested the crawler recipes. After one reset connection, a page with 300 links had 29.

**Cause.** wget retries with a `Range`. If the server sends the whole page with status 200, wget omits the bytes that it already had from its record, and computes the digests of the rest. Only the request shows that, and its `Range` was ignored.

**Fix.** A 200 or 203 to a request whose `Range` starts after byte 0 is an `incomplete_fetch`, unless its body has exactly its `Content-Length`. The rule does not ask which crawler wrote the file, since a `User-Agent` can be set and forks of wget exist. At the start of a rotated file, a page without document tags or such a length now needs its request from the previous file.

**Test.** `TestAnswerToResumedDownloadNeedsItsWholeLength` in `crawl/warc`.

**Cost.** Another crawler's complete answer to such a request is skipped if it has no `Content-Length`.
