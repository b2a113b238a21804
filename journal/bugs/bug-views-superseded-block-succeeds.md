# `block` reported success although an `unblock` had overtaken it

**Found by** a model testing the views. With two overlapping commands, `block` printed a snapshot at which the page was live, and `unblock` one at which the block was active.

**Cause.** A sweep followed whichever change the block's cell held, and ended with success in either final state.

**Fix.** A sweep belongs to one direction, and fails with `ErrBlockSuperseded` if it meets the other. The gateway also checks the state at the snapshot that it names. It answers 409 `superseded`, which the command does not retry.

**Test.** `TestOvertakenBlockChangeFails`.

**Cost.** One read for each change, and a new error code.
