# `ingest` skipped a page whose response and request both named a third record

**Symptom.** Each fetch had a request and a response that named a warcinfo or resource record in `WARC-Concurrent-To`, and not each other. `ingest` skipped every page as `request_missing`, and exited with 0.

**Cause.** A response that named any record was taken to name its request, so an unknown ID meant a lost request. An earlier fix exempted only metadata records.

**Fix.** [Exact references](../decisions/exact-warc-references.md). The URL and date pair the two, whatever else they name, and the exemption is gone. A response whose method is still in doubt is rejected, so the exit code is 1.

**Tests.** `TestResponseAndRequestThatNameThirdRecordArePaired` and `TestPairing`.
