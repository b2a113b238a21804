# A retried `expire` listed no page after the retention

**Found by** a model testing [the retry of an expiry](bug-clients-retried-expire-skips-wait.md).

**Symptom.** The command deleted 100 pages and reported none, if its retry came more than `--gc-retention` after the commit.

**Cause.** The retry recognizes its deletions by the versions that they replaced, and skipped them if those had been collected.

**Fix.** It lists each such deletion: that was committed during the run, and is dated no later than `--not-seen-since`.

**Test.** `TestRetriedExpiryListsItsDeletionsAfterTheRetention`.

**Cost.** In that case the list can also have a page whose old deletion a crawler sent during the run.
