# While input was unreadable, a revisit committed an older fetch

**Found by** a model testing the fix of `s3-outage-hides-request-of-rotated-warc`.

**Symptom.** Three crawls had one weak ETag, and the 304 revisits of the third named the second. One `ingest` ran while the second was unreadable, and a rerun exited with 0. Afterwards 9 of 20 pages had the content of the first crawl. v0.4.0 has this bug. The earlier fix extended it to an unrelated unreadable path, such as `lost+found`, if the second crawl had no requests.

**Cause.** A revisit tries its keys in order. If the named original was unread, or counted as one without a request, the validator selected an older fetch. That was committed at the revisit's date, so the change of the rerun only tied with it.

**Fix.** While any input has an error, a failed pipe included, a revisit uses only its first key, and only if that identifies one fetch: the record ID, or the URL, date and digest. Any other revisit stays pending and counts as a not-modified record. Its file is reported with the unreadable path, so that the exit code is 1 even if that path belongs to another partition.

**Test.** `TestRevisitDoesNotTakeOlderOriginalWhileInputIsUnreadable`, which fails without the fix.

**Cost.** Such revisits wait until the operator makes the path readable or omits it.

**Recovery.** A stale page changes with the next crawl, or with a replay at a greater `revision`.
