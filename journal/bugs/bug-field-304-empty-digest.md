# A 304 with the digest of the empty body took any bodiless response

**Found** by a model that tried the faults that other crawl tools have reported in public. A live page became an older redirect or deletion.

**Cause.** That digest was a key, and any status was accepted for a 304.

**Fix.** It is no key for a revisit without a status of its own, and a 304 confirms only a complete 200 or 203. Reading that code showed that such a revisit also took the status and directives of another site's record with the same payload. It no longer does.

**Test.** `TestDigestOfEmptyBodyIdentifiesNoOriginal`, `TestOtherSiteCannotChangePageThroughItsRevisit`.

**Cost.** Those revisits are `revisit_unresolved` and sightings.
