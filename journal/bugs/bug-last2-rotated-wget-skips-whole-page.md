# A whole page at the start of a rotated wget file is skipped

**Who found it:** a model testing the last fixes.

**How it showed:** of 200 pages without a `Content-Length`, a doctype or a leading `html` tag, in tiny files that were ingested one by one, 14 were skipped as `request_missing`. One `ingest` of all files lost none.

**Cause:** the first tag decided whether a page was whole, although its chunk framing showed that.

**Fix:** [an intact first chunk counts](bug-rotated-wget-file-lacks-first-request.md), whatever the first tag is. The same crawl now gives 200 of 200 pages. Accepting an `html` tag anywhere before `body` would have committed a tail that has lost a leading `meta` tag.

**Test:** the case "chunked page" of `TestPageAtStartOfRotatedWgetFileIsRead`.

**Cost:** none.
