# An interrupted `revert --restart` advises another restart

**Who found it:** a model testing the operator's tools.

**How it showed:** the advised command revoked the crawls since the interruption.

**Cause:** the advice, the help and the guide all said to repeat the same flags.

**Fix:** all three say to omit `--restart`.

**Test:** `TestInterruptedRestartAdvisesCommandWithoutRestart`.

**Cost:** none.
