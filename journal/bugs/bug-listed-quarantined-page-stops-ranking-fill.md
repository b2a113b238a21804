# One quarantined page kept the ranking views unavailable

**Found by** a model testing the known issues.

**How it showed.** After an upgrade from v0.3.0 with one malformed page, `features` got 503 for every URL.

**Cause.** The fill waited for the first stage to process every page, since a page is no longer counted once the fill has ended.

**Fix.** The fill waits for all but the quarantined pages. It then counts the indexed version of each page that still has a notification, which needs no valid source version.

**Test.** `TestFillCountsIndexedVersionOfQuarantinedPage`.

**Cost.** One transaction for each quarantined page.
