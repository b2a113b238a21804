# A truncated file of requests lets the response to a POST replace the page

**Status:** open.

**Found by** a model testing `ingest` with damaged input. v0.4.0 has this bug.

**Symptom.** One file had the requests, and another the responses. The first was truncated inside a POST, whose response was committed. A rerun with the intact file did not correct the page. The files were synthetic.

**Cause.** Damage makes requests count as missing only within its own file.

**Failed attempts.** Each made responses without a linked request `request_missing` beside a damaged input.

| Input that counted | Result |
|---|---|
| Any without an intact response, or of unknown format | It [skipped unrelated crawls](bug-cut-file-skips-unrelated-crawls.md), and still missed [misdetected files](bug-misdetected-request-file-commits-post-response.md). |
| Only a file with requests and no intact or damaged response | 304s [passed over the skipped fetches](bug-revisit-passes-over-fetch-of-unknown-method.md). After a truncated file of requests and a rerun, 43 of 2,000 random pages were wrong or stale, against 13 without the rule. Fix that bug first. |
| Also a ZIP entry that is rejected as a whole | It skipped intact pages of the same WACZ file, which `TestDamageInWACZIsConfinedToItsMemberOrEntry` requires. |

Treating the file as unreadable was not built: the user would have to omit it, and with it its intact POSTs.

**Tests.** `TestResponseIsNotCommittedWhileFileOfItsPOSTIsDamaged` and `TestResponseIsNotCommittedWhileZIPEntryOfItsPOSTIsDamaged` are marked as expected to fail.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
