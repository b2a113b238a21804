# A paused initial load corrupts the counts of the next load

**Who found it:** a model following leads from the code.

**How it showed:** a command that was paused while deriving the views continued in a replaced cluster. A target of 24,000 pages had a count between 23,004 and 24,529.

**Cause:** the first cursor of a range had no token, and the two plans gave one batch number different writes.

**Fix:** every cursor has a checkpoint that covers its plan, and the batch belongs to [the attempt of an import](bug-load-running-restore-confirms-lost-files.md).

**Test:** `TestInitialLoadFailsInAReplacedCluster` and `TestImportStepHasNoEffectInALaterTimeline`.

**Cost:** none beyond that of the attempt.
