# The request index could be matched before a pipe had ended

**Found by** reading the new pairing code, before any release had it.

**Cause.** The index matches requests by URL and date once, at the first lookup. A response that an ID links is looked up while pipes are still open, so their later requests were never matched, and a response to their POST counted as one to a GET.

**Fix.** Only the lookup of a response that no ID links starts the matching. Such a lookup waits for all pipes.

**Test.** `TestLinkedResponseLeavesIndexOpenForLaterRequests`.
