# An absent input path counts as one without requests (open)

**Found by** a model fixing [the same bug for dangling symbolic links](bug-input-dangling-symlink-commits-post-response.md).

**Symptom.** A POST is in a file on an unmounted volume, and its response is in a readable file without requests. `ingest` reports the path and exits with 1, but commits the response as the page. A rerun does not undo that.

**Cause.** An absent path or an empty directory counts as omitted input, and a response without a request counts as a GET.

**Failed attempt.** Counting these paths as unreadable broke `TestIngestReadsDirectoriesAndContinuesAfterAnUnreadableFile`: a mistyped path stopped every file with unlinked responses.

**Fix to try.** With such a path, fail only a response for which no request is found at all.

**Test.** `TestResponseIsNotCommittedWhilePathOfItsPOSTIsAbsent`, marked as expected to fail.
