# A read error during the search for requests skipped a page, with exit code 0

**Found by** a model testing the clients, with a rotated wget crawl in S3.

**Symptom.** S3 answered 503 for 37 s while `ingest` read its files a second time, to find the request of a response. The page was skipped as `request_missing`, and the summary had `complete: true`. v0.4.0 has the bug too.

**Cause.** `indexAllRequests` discarded each error, on the assumption that the load of that file reports it. That load may have succeeded earlier, or belong to another `--partition`. The rules for a response without a linked request all depend on the absence of requests, which an incomplete index cannot show. In a file without requests, the response to a POST was therefore committed as a page.

**Fix.** After a file could not be read, or a path could not be listed, only a request that an ID links to the response counts. Any other response that needs the index ends the reading of its own file, with an error that names the unreadable path. The exit code is 1, and the checkpoint stops before that response. A path that does not exist or has no crawl files hides no request.

**The same kind elsewhere.**

- The search for the originals of revisits reported its errors, but then took an original for a GET although its POST was in the unreadable file, and the checkpoint recorded the revisits as resolved. Such an original now counts as one without a request, and all revisits stay pending.
- `ScanWARC` ignores invalid input, so a read error that is classified as damage would be lost too. `TestScanFailsOrVisitsAllRecordsAfterReadError` fails each read of plain, gzip and ZIP input in turn, and found none.
- `ReadSample` discards errors too. It only selects split points.

**Tests.** `TestUnreadableFileOfAnotherPartitionFailsResponseWithoutLinkedRequest`, `TestUnlistedPathFailsUnlinkedResponseUnlessItHasNoFiles` and `TestRevisitStaysPendingWhileRequestOfItsOriginalIsUnreadable` fail without the fix. The tail of a wget retry takes the same path as the POST, and has no test of its own.

**Cost.** One unreadable file now also stops the files that have unlinked responses, in every partition, even with `--assume-get`. The operator makes it readable or omits it.
