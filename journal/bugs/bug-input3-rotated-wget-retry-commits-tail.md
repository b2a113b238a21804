# The tail of wget's retry replaced a page at the start of a rotated file

**Found** by a model that tested [the fix for resumed downloads](bug-clients2-wget-retry-commits-page-tail.md). A connection was reset inside `head`, wget started a new file between the retry's request and its response, and that file was ingested alone. The page lost its `noindex` and its `base`.

**Cause.** Without the request, any `body` tag counted as a sign of a whole page. In a file with no further request, the response even counted as one of a crawler that records none.

**Fix.** Without a confirming `Content-Length`, the first tag must be a doctype or `html`. The first response of a GNU Wget file that names an absent request is otherwise `request_missing`, whatever follows it. Skipping every such page was rejected, since it would undo [the fix for rotated files](bug-input-rotated-wget-file-skips-page.md) on each site that sends no length.

**Test.** `TestTailAtStartOfRotatedWgetFileIsSkipped` in `crawl/input`.

**Cost.** A whole page without such a length or tag, at the start of a rotated file, needs the previous file in the same `ingest`. So does a redirect or 404 that is a file's only fetch. If a tool has removed the requests from a wget file, its first response is skipped under the same conditions.

A tail can also start at an `html` tag, so [a later fix](bug-rotated-wget-file-lacks-first-request.md) replaced the test of the first tag.
