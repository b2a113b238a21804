# A 304 revisit that names another revisit is never resolved

**Found by** a model testing [the fix for damaged originals](bug-input-damaged-original-commits-stale-revisit.md), whose regression it is.

**Symptom.** One `ingest` had four crawls: a 200, a 304, a transient 404, and a 304 that named the first 304. All 20 pages stayed deleted, with exit code 0 and `revisit_unresolved`. v0.4.0 resolves them. The files were synthetic, and wget names the response instead.

**Cause.** A validator selects no fetch from before `WARC-Refers-To-Date`, and a revisit is no candidate.

**Status.** Open, as `chained-revisit-stays-unresolved`, and no fix was tried. The earlier fix stays, since this outcome is reported and the one that it replaced was not. The fix to try: if the ID, or the URL and date, names a revisit of the input, follow that revisit's reference.

**Test.** `TestRevisitFollowsEarlierRevisitToItsOriginal` is expected to fail.
