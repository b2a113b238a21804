# A HEAD of an earlier crawl made ingest skip the current page

**Found by** a model testing crawl input.

**Symptom.** A response in a file without requests was `request_ambiguous`, because a file of two years earlier had a HEAD for its URL.

**Cause.** Without a nearby request, those of any date and file were candidates, answered or not.

**Fix.** Only unanswered requests within 25 hours are. In a file without requests, the nearby requests of other files count only if one is unanswered.

**Tests.** `TestPairingOfIntactFilesWithoutLinks`.
