# A whole page at the start of a rotated wget file is skipped

**Who found it:** a model testing the last fixes.

**How it showed:** of 200 pages without a `Content-Length`, a doctype or a leading `html` tag, in tiny files that were ingested one by one, 14 were skipped as `request_missing`. One `ingest` of all files lost none.

**Cause:** [such a page cannot be told from the tail of a resumed download](bug-input3-rotated-wget-retry-commits-tail.md) without its request.

**Fix:** none; the skip is intended and counted. Accepting an `html` tag anywhere before `body` would commit a tail that has lost a leading `meta` tag.

**Test:** `TestTailAtStartOfRotatedWgetFileIsSkipped`.

**Cost:** at most one page for each file that is ingested without the previous one.
