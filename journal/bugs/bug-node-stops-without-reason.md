# A node logs `stopped` without a reason

**Who found it:** a model testing under faults, once.

**How it showed:** a paused worker logged `stopped` and exited with 0 when it was resumed.

**Cause:** by the code, a worker exits with 0 only after SIGINT, SIGTERM, SIGHUP or the end of the stdin that it watches. A signal stays pending during a pause, and the kernel sends SIGHUP and SIGCONT to a paused process whose group becomes orphaned. Which of these it was is unknown, because the log did not say.

**Fix:** the record `stopped` has the `cause`.

**Test:** `TestCoordinatorServesWhileItsLogIsBlocked`.

**Cost:** none.
