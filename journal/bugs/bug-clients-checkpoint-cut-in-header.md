# A checkpoint that was cut inside its header was refused for good

**Found** by a model reading the code, and confirmed by one testing the clients.

**Cause.** Only an empty file or a whole header was accepted.

**Fix.** A prefix of a header counts as empty, and the header is synced.

**Test.** `TestCheckpointThatIsCutInsideItsHeaderStartsAgain`.

**Cost.** One sync for a new checkpoint.
