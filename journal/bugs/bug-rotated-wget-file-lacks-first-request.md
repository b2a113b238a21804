# The first response of a rotated wget file was committed on a guess

**Found** by the model that fixed [the tail of a retry](bug-input3-rotated-wget-retry-commits-tail.md). If such a file was ingested without the previous one, a tail that starts at an `html` tag, or the answer to a POST in a file without other requests, replaced a page.

**Cause.** The first tag counted as evidence of a whole body, and the absence of requests as evidence of a GET.

**Fix.** The response is `request_missing` unless the file shows both:

| Fact | Evidence |
|---|---|
| It answers a GET | The next request is one, since wget has one method for a crawl. |
| It is whole | It has exactly its `Content-Length`, or an intact first chunk. |

We reset a chunked download of wget 1.21.3 at three offsets. The record of the retry kept every size line, and lacked the data that wget already had. The declared size of its first chunk thus ends at no line break, or extends over the next size line.

If a second response follows at once, a tool has removed the requests, and the file is read like any other without them.

| Option | Why not |
|---|---|
| Take the method from `wget-arguments` in `warcinfo` | A `wgetrc` file can set it too, and is not recorded. |
| Accept any body whose chunks decode | The decoder tolerates missing line breaks, and a shortened chunk can end exactly at a later one. |

**Test.** `TestResponseAtStartOfRotatedWgetFileThatResemblesWholePage`, `TestTailAtStartOfRotatedWgetFileIsSkipped` and `TestChunkedTailAtStartOfRotatedWgetFileIsSkipped`.

**Cost.** A file's first page needs the previous file in the same `ingest` if it has neither a length nor chunks, or if it is the file's only fetch. Crawls of 400 pages with a length in 72 files, and of 200 chunked pages in 36 files, lost none when each file was ingested alone.
