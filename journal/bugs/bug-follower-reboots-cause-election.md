# Reboots of two following coordinators sometimes cause an election

**Found by** repeated runs of `TestRollingRestartOfFollowersKeepsTerm`, on a loaded machine. With four coordinators, 7 of 750 runs failed at 139623d9, and 13 of 750 at c6074770.

**Symptom.** After the second reboot, the leader confirms no round for about a second, so timestamps pause. The rebooted coordinator waits for that confirmation, and then fences the term. Its log meanwhile names `coordinator 0000000000000000`, which stands for the source of the membership, with remedies that do not apply. No answer is wrong.

**Cause.** A follower outside the minimal quorum got no round that the others had already confirmed. In a trace, the leader first saw the restart nonce of the first follower after the second had stopped. `HasLostRounds` then excluded the first, and no quorum remained.

**Fix.** In a group that tolerates a rollback, the last deferred round for each follower is sent even if it is confirmed. To the protocol it is a delayed message instead of a lost one.

**Tests.** `TestEachFollowerOfEvenGroupAnswersRounds` failed in 12 of 20 cases without the fix, depending on the order of the members, and passes 200 of 200. The first test is unchanged, and passes 1,500 of 1,500.

**Cost.** One more heartbeat and response per tick for such a follower, while rounds run. The message for node zero is unchanged.
