# Many open pipes exceed the memory of `ingest`

**Found by** a model testing the fixes of the loader.

**Symptom.** 64 WARC pipes took 1.4 GiB, at a soft limit of 512 MiB. v0.4.0 took 310 MiB.

**Cause.** All pipes are read at once, since one may never end, and each has its own pairing window and member buffer.

**Open.** The earlier bug was worse: later pipes were never read. A smaller window for each pipe would make the pairing depend on the number of pipes, so the windows must spill to their temporary files instead. That has not been tried.

**Tests.** `TestOpenPipesShareTheirPairingMemory`, marked as `many-pipes-exceed-ingest-memory`.
