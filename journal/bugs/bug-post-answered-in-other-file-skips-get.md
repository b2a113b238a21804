# A POST whose linked response is in another file counts as unanswered

**Status:** open. v0.4.0 has this bug.

**Found by** a model comparing the results of files with those of their concatenation.

**Symptom.** A POST named its response, which was in a file without requests. Another crawl without requests fetched the URL 12 hours later, and that page was skipped as `request_ambiguous`. The files were synthetic.

**Cause.** `visitIfUnlinked` omits the responses of a file without requests from the index, so `hasUnansweredRequest` counts the POST.

**No fix was built.** The index would need the IDs of all responses of such files before it answers, but the scan for requests stops early in them. An error there would commit responses to POSTs, whereas this skip is printed and `--assume-get` accepts the page.

**Test.** `TestPOSTWithResponseInOtherFileLeavesLaterResponseCommitted` is marked as expected to fail.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
