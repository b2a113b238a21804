# A copy of an earlier run was not detected after a rebuild, or across the upgrade

**Found by** a model testing the fixes of recovery. A sole replica served 0 of 10 confirmed pages, in the same history.

**Causes.** After a rebuild and a reboot, incarnations began again at zero, and stayed below the one in `IDENTITY`. And a directory of 997f42e has none, so the check was skipped.

**Fix.** A store chooses each incarnation above the stored one, and above 2^62, which 997f42e does not reach. A greater one at the coordinators then proves a later run of this release, with or without a stored one.

**Tests.** `TestCopyThatFollowsRebuildIsRefused` and `TestCopyWithoutIncarnationIsDetectedAfterUpgrade`.

**Cost.** None.
