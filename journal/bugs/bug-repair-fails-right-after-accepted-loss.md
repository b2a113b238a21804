# `verify --repair` failed right after `recover-shards`

**Found by** a rerun of the script for [an accepted loss that dropped an observer](bug-followup-accepted-loss-drops-observer.md). The repair exited with `snapshot is too old`.

**Cause.** `recover-shards` returned once the new shards had leaders. A store that had accepted a loss started its own history up to half a second later.

**Fix.** The command also waits until no store is accepting a loss.

**Test.** `TestAcceptedLossOfLayoutChangeIsRecovered`, and each other test of that procedure, requires that no history starts afterwards. **Cost:** the command returns up to half a second later.
