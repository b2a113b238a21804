# A response that named its metadata record was skipped

**Found by** a model testing crawl input.

**Symptom.** Every such response was `request_missing`, although its request was adjacent.

**Cause.** Any ID in `WARC-Concurrent-To` that the pairing had not seen counted as a lost request, and the pairing saw no metadata record.

**Fix.** Metadata records enter the window, and remove their ID from the responses that name them, in either order.

**Tests.** `TestPairingOfIntactFilesWithoutLinks`.
