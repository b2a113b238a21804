# An endless WARC pipe never indexes unlinked responses

**Who found it:** a model reading the manual and the history.

**How it showed:** a response that no ID links to a request is committed only when its stream ends. v0.3.0 committed it once later records were a minute newer.

**Cause:** a later request of that URL can still show that the response answered a POST, or make it ambiguous.

**Status:** open, and no fix keeps the pages right. Records have no order by date, so any open stream can continue with such a request. `TestLateRequestChangesOutcomeOfFirstResponse` appends one to the stream of the expected failure, and the first page becomes `request_ambiguous`. A reader that had committed it would be wrong, and an ingest cannot be withdrawn. `ingest` reports the wait and its remedy.

**Test:** `TestOpenPipeDeliversResponseWithoutLinkedRequest`.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
