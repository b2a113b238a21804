# `status` did not name a stalled coordinator

**Found by** a model following a lead. A coordinator whose log writes hung was listed as a plain `follower`, so the precondition of a rolling restart held although the group could spare no member.

**Cause.** The state came from `Identify`, which needs no disk. Only the node's `/readyz` reported the stall.

**Fix.** `Identify` returns the cause that `/readyz` gives. `status` prints it, and the API has it as `stall_cause`.

**Test.** `TestStatusNamesStalledCoordinator`.

**Cost.** None.
