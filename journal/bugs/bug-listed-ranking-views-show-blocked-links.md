# The ranking views show links after `block` has returned

**Who found it:** a model testing the views.

**How it showed:** `features`, `top` and exports still had the links and anchors.

**Cause:** `block` and `expire` waited only for the first stage.

**Fix:** the gateway then waits for the ranking queue, and fails if a quarantined bucket or a full disk stalls it. `expire` waits only in its last step, so that all steps can free a full disk.

**Test:** `TestTakedownWaitsForRankingViews`.

**Cost:** the commands take as long as the ranking backlog.
