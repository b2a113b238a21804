# After a shrink and a power cut, the coordinators waited for a deleted member

**Found** by a model testing power failures.

**Cause.** `status` showed the applied membership, whose commit index was written but not synced.

**Fix.** A coordinator syncs its log before it applies a membership change. So whatever size any of them has reported survives on that one's disk.

After a power cut before the removal commits, the group still waits for the stopped members, whose directories the manual keeps until then. That is needed: they may be the only other holders of a commit.

**Cost.** One fsync for each change of the coordinators.

**Tests.** `TestCoordinatorsStartAfterPowerLossThatFollowsShrink`.
