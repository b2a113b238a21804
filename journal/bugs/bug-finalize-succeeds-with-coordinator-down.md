# `upgrade finalize` succeeds while a coordinator is down

**Who found it:** a model following the upgrade steps.

**How it showed:** with nothing to raise, the command exited with 0, although the manual says that it fails.

**Cause:** obstacles were ignored if the running nodes supported no later version.

**Fix:** it fails whenever a coordinator is down.

**Test:** `TestFinalVersionNeedsAllCoordinatorsAndRunningStores`, which used to expect the success.

**Cost:** none.
