# `block` hung after the oracle's clock had been ahead

**Found by** a model stress-testing clocks. The coordinator's clock was an hour ahead for 2 s. A later `block` did not return, and its page stayed live.

**Cause.** After such a step the time part of timestamps stands still until the clock catches up. A sweep waited until that part had advanced by the lease, and the takeover of an abandoned sweep compared it too.

**Fix.** [The lease is gone](bug-views-unblock-loses-pages.md). A gateway takes over a sweep once it has seen the same version of the block's cell for 6 s of its own monotonic clock.

**Test.** `TestBlockChangesCompleteWhileOracleTimeStandsStill`.

**Cost.** A gateway that has just started waits 6 s before it continues a sweep, however old that is.
