# After jq 1.6, a rounded revision was accepted

**Found by** a model testing the clients.

**Symptom.** Two revisions in nanoseconds became equal, and the older one won.

**Cause.** jq 1.6 prints a rounded double as plain digits.

**Open.** The rounded line has the bytes of a valid one, such as a time in whole seconds, so no reader can reject it. The manual lists jq 1.7 among the precautions.

Requiring a string above 2^53 would detect it, but would reject files that v0.4.0 accepts and exports.

**Test.** `TestRevisionsThatJQHasRoundedAreRejectedOrKeepTheirOrder`, marked as expected to fail.
