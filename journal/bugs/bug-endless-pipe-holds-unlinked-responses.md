# An endless WARC pipe never indexes unlinked responses

**Who found it:** a model reading the manual and the history.

**How it showed:** a response that no ID links to a request is committed only when its stream ends. v0.3.0 committed it once later records were a minute newer.

**Cause:** a later request of that URL can still show that the response answered a POST, or make it ambiguous.

**Status:** open. No fix was tried, since a time limit would again commit wrong pages.

**Test:** `TestOpenPipeDeliversResponseWithoutLinkedRequest`.
