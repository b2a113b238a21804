# Verify passed although pages had lost their notifications

**Found by** a model testing the known issues.

**How it showed.** After a restore with `--accept-inconsistent`, `verify` printed `ok`, and 20 pages were never indexed.

**Cause.** Each source version above the watermark counted as pending, and one old notification held the watermark below all restored pages.

**Fix.** A pending page from before the present history must have a notification, unless it was written since the snapshot. Otherwise it is a difference, and a repair indexes it.

The first version of this fix missed the page in 8 of 40 runs of its test. A verification that began within milliseconds of the recovery saw a stable timestamp below the page. It now waits up to 3 s for one of the present history. Behind an older lock, the page still counts as pending, and `verify --repair` notifies it.

**Test.** `TestVerifyAndRepairFindLostNotificationBehindABacklog`, which replaces a test that accepted the page as pending. `TestVerifyAcceptsInheritedPageThatIsIndexedAfterItsSnapshot` guards against a false report.

**Cost.** One scan of notifications for each range that has such pages.
