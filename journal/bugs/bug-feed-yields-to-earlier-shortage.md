# A feed expired for the space that an earlier shortage had lost

**Who found it:** a model reading the code. It was shown in a test, not on real processes.

**How it showed:** a low disk filled, and got space before a lagging feed's three minutes of warning ended. Later it was low again without filling, and the feed expired with `disk_space`.

**Cause:** `YieldedBelow` only rose.

**Fix:** it is reset once no store has reported a low disk for 15 s, and each that did has since reported a normal one. A new leader first waits 15 s for heartbeats.

**Test:** `TestFeedSurvivesLowDiskThatFilledOnlyInEarlierShortage` failed without the fix. It also checks that the feed expires once the disk fills again.

**Cost:** if the only low store is down during a change of leader, the feed yields only after another loss of space. A store that is removed while low prevents the reset until the next change of leader.
