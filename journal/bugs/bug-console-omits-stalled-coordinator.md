# The console says Healthy while a coordinator is stalled

**Who found it:** a model, as a lead from [the same omission in `status`](bug-status-omits-stalled-coordinator.md).

**How it showed:** in Chromium, with a `stall_cause` in the overview, the badge said *Healthy*.

**Cause:** the console did not read that field.

**Fix:** an alert names the coordinator and the cause, and the list of coordinators marks it.

**Test:** `TestConsoleNamesStalledCoordinator`.

**Cost:** none.
