# `revert` skips a page that was reverted and then blocked

**Who found it:** a model testing the views.

**How it showed:** the totals were 0, and the bad version stayed.

**Cause:** the comparison with a block's tombstone used ranks, after making the revocations equal.

**Fix:** it compares the fetch time and revision. A revocation that only the earlier version has is now restored too.

**Test:** `TestRevertRevokesLaterFetchOfRevertedAndBlockedPage`.

**Cost:** none.
