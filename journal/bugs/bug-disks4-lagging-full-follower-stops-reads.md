# A full follower that lagged did not use its emergency space

**Status:** open for a lag that exceeds the emergency space.

**Who found it:** a model testing the fixes for full disks.

**How it showed:** a follower with 12 MiB free and its ballast refused 2.4 MB that the other two replicas committed. After the leader was killed, queries got 503 and a backup waited.

**Cause:** the follower took an append from its emergency space only if that had an uncommitted entry. An append has at most 1 MiB, so with a larger lag none reached the first entry of the new leader.

**Fix:** an append tells whether the leader's log extends beyond its commit index. If it does, and that index stands still for a second, the follower takes committed entries too. No rule of Raft changes.

**What stays open:** committed entries cannot be withdrawn, so a follower that cannot store them is of no use to a quorum. That is listed as `full-follower-stalls-shard-while-other-is-down`.

**Tests:** `TestFullFollowerTakesCommittedEntriesThatPrecedeStalledEntry`. `TestGroupCommitsIfLagOfFullFollowerExceedsEmergencySpace` is expected to fail.

**Cost:** the follower does not know the size of its lag. It can spend its emergency space on a shard that it cannot catch up with, and then lacks it for another.

**Reads without a commit are unsafe.** A new leader could serve reads before its first entry commits, if it has applied all earlier ones. That was designed, and not built, because of this history: the stopped leader has an uncommitted conditional write with timestamp 10. The new leader serves a read at 20 without it, and stops. The first returns, the full follower elects it, and the write commits below a timestamp that has been read. Only the new leader's committed entry prevents that election. Registering the uncommitted entry would too, but then no other replica could lead if that store were lost. A fix needs a fence in the commit registry that makes later leaders discard such entries.
