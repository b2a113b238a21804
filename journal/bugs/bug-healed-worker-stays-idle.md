# Two workers that are cut off keep a healed one idle

**Who found it:** a model reading the code.

**How it showed:** in a simulation of the assignment, three workers were cut off from a store, and one that stood by healed. It got no store.

**Cause:** if all workers are excluded, all may serve. But two failing workers activate no third, so it waited for its exclusion of 5 minutes to end.

**Fix:** while two workers are active, one that is cut off yields to a worker that reports no fault and was excluded earlier.

**Test:** `TestHealedWorkerReplacesTwoThatAreCutOff`.

**Cost:** while all of three or more workers are cut off, they take turns.
