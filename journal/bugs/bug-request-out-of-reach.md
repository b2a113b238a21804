# A response whose request was out of reach counted as a GET

**Found** as a documented limit. An answer to HEAD or POST replaced a page if its request was in another file, far away, or late on a pipe.

**Cause.** Only a window of one stream was searched, and its end meant GET.

**Fix.** For files, the first response without a request starts a search of the whole input. A pipe or upload that has had requests skips such a response as `request_missing`, as does any input that shows the request to be lost.

Skipping every unmatched response of a file with requests was rejected, since merged files mix both kinds. Deferring them like revisits would copy a whole archive without requests to `TMPDIR`. `WARC-Concurrent-To` alone shows nothing: single records that are cut out of Common Crawl have it.

A stream whose first request is late or far away was [fixed later](bug-first-request-of-stream-is-late.md).

**Test.** `TestRequestIsFoundAtAnyDistanceAndInAnyFile`, `TestResponseWhoseRequestIsEvidentlyMissingIsSkipped`.

**Cost.** Files without requests are decompressed twice. One unmatched response makes each partition read all files with requests once more.

`ingest` of 8,000 Common Crawl pages as a replay, with `GOMAXPROCS=4`, in three alternating runs on 32 cores at a load average near 100:

| File | Before: wall; user CPU | After |
|---|---|---|
| With requests | 1.9–2.1 s; 6.7–7.4 s | 2.0–2.3 s; 6.9–7.6 s |
| Without | 2.8–3.7 s; 7.6–8.0 s | 3.8–4.4 s; 8.1–8.4 s |
