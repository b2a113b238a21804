# A recovery from old copies serves the timestamps that it has lost

**Who found it:** a model that ported the removed tests of `--rebuild-from` to `cutwater recover`. No release has the bug.

**How it showed:** a store's directory was copied, the cluster committed for 25 s more, and `up --accept-data-loss` recovered it from the copy. A feed with a `since_time` after the lost commit got 200 and no events, instead of 410. So its consumer would keep the lost link. Likewise, `NewSnapshotAt` of a lost timestamp read a state without that commit. Tokens were rejected as promised.

**Cause:** the history started at the plan's first timestamp, which is just above those that the copies know. The rebuild of v0.5.0 also started above the clock. The plan has no clock, and the test of that rule was removed with the rebuild.

**Fix:** the command that ends the recovery also raises the start of the history above the clock of the coordinators' leader. No timestamp is allocated before that command. The clock of `recover plan` would miss the commits of a former cluster that runs after the plan was made.

**Limit:** as in v0.5.0, a lost timestamp that is ahead of that clock is not refused. Only tokens are safe against clock steps.

**Test:** `TestRecoveryFromOldCopyRefusesSnapshotsThatFollowIt` fails without the fix. On separate processes, the same feed now gets 410.
