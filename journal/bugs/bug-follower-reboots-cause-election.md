# Reboots of two following coordinators sometimes cause an election

**Found by** repeated runs of `TestRollingRestartOfFollowersKeepsTerm`, on a loaded machine. With four coordinators, 7 of 750 runs failed at 139623d9, and 13 of 750 at c6074770.

**Symptom.** After the second reboot, the leader confirms no round for about a second, so timestamps pause. The rebooted coordinator waits for that confirmation, and then fences the term. Its log meanwhile names `coordinator 0000000000000000`, which stands for the source of the membership, with remedies that do not apply. No answer is wrong.

**Suspected cause.** A follower outside the minimal quorum gets no round that the others have already confirmed. So the leader may first see the restart nonce of the first follower after the second has stopped. `HasLostRounds` then excludes the first, and no quorum remains.

**Status.** Open, and no fix was tried. The fix to try: defer no round for a follower that has reconnected, until the leader has confirmed a round after its restart.

**Test.** The test above is right and unchanged, and still fails in 1 to 2% of its runs. No test forces the interleaving yet.
