# A retried `expire` neither waited for its deletions nor listed them

**Found by** a model reading the code, and reproduced by one testing the clients. The gateway was killed after a step had committed. The retry exited with 0 and `"expired":0`, while the pages' links still counted.

**Cause.** The retry found only tombstones, and a step waited only if it had deleted something. The wait also passed over quarantined pages, and a step that conflicted ran again at full length, so a crawler could keep it from ever committing.

**Fix.** A step waits for every tombstone that it scans and that is old enough to be an expiry's. It fails if a page that it lists is quarantined, and halves its length after a conflict. The command takes a timestamp from a dry run, and a step also lists the tombstones that were committed after it and are dated a nanosecond after the version that they replaced.

A sighting that is ingested after the deletion still does not revive the page. `expire` decides on what is stored when it runs, and the page's content is gone afterwards.

**Tests.** `TestRetriedExpiryWaitsForAndListsItsDeletions`, `TestExpiryFailsIfDeletedPageIsQuarantined` and `TestExpiryProgressesBesideConflictingWrites`.

**Cost.** The command scans its first step twice. The request has a new parameter, `since`, and the response a new field, `timestamp`.
