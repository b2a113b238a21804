# Overlapping fetches without IDs can resemble plain pairs

**Found** by a model while it measured [the fix for overlapping POSTs](bug-input3-overlapping-posts-replace-page.md). The answer to a POST is committed as a page. It is **open**, and needs a writer without `WARC-Concurrent-To` and two fetches of one URL at about the same time.

**Cause.** The records up to that response and its neighbour are those of a plain pair with a GET. That happens if another request lies between a response and its own later request, or if a request-first file starts with a response whose request is in the previous file.

| Option | Why not |
|---|---|
| Hold every pair until no later record of its URL can follow | A live stream without IDs would commit nothing until 16,384 later records or its end, since a pause must change no outcome. It would also skip the GET before each failed POST. |
| The same for files only | A file and a pipe of the same records would give different pages. |
| Either | `response POST response GET` is also a whole response-first file, whose second response must be committed. |

**Test.** `TestOverlappingFetchesWithoutIDsThatResemblePlainPairs` is expected to fail.
