# The response to a POST replaced a page if the request spelled its URL differently

**Found by** a model testing crawl input.

**Symptom.** The request had `/café` and the response `/caf%C3%A9`. The response counted as a GET.

**Cause.** Pairing compared raw URIs.

**Fix.** It compares normalized URLs with all escapes decoded, since HTTP clients also escape characters such as `|`.

**Tests.** `TestPairingOfIntactFilesWithoutLinks`.

**Cost.** One normalization for each request and response.
