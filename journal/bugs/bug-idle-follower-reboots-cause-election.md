# In an idle cluster, reboots of followers still cause an election

**Found by** a model testing [the earlier fix](bug-follower-reboots-cause-election.md).

**Symptom.** Followers were rebooted in turn, each once the previous one was ready. With four coordinators and neither worker nor gateway, 15 of 260 reboots caused an election. With both, or with a pause of 300 ms, none of 344 did.

**Suspected cause.** Only a request starts a round, so `/readyz` can succeed before the leader has confirmed one after the restart.

**Status.** Open, and no fix was tried. The fix to try: the leader starts rounds when a follower returns, and readiness waits for one.

**Test.** None forces it yet. One attempt stopped the only store, and rebooted two followers a second apart. Of 800 runs in virtual time, 616 had the election and 40 had none. In 144, no timestamp was allocated before the deadline of the test, while the second follower waited for the membership. Whether that wait ends when the store returns was not checked.
