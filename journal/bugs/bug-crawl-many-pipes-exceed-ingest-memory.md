# Many open pipes exceed the memory of `ingest`

**Found by** a model testing the fixes of the loader.

**Symptom.** 64 WARC pipes took 1.4 GiB, at a soft limit of 512 MiB. v0.4.0 took 310 MiB.

**Cause.** All pipes are read at once, since one may never end. Each had its own pairing window of 16 MiB of pages, and its own index of 16 MiB. The window also kept a slot for a whole record, and the IDs, of each of its last 16,384 records.

**Fix.** The windows and indexes of all streams share 64 MiB. Past that, queued pages and indexes move to temporary files. A smaller window for each pipe was rejected, since the pairing would depend on the number of pipes. A delivered record frees its slot, and its IDs too if no later record can name them.

64 pipes, each with 1,500 unlinked responses of 100 links, now peak at 438 MiB instead of 1,581 MiB, in one run each.

**Cost.** A spilled page is written and read once more. Each open pipe still has its own buffers and IDs: 4 MB after 30,000 linked pairs, instead of 9.6 MB. Unlinked responses add the buffers of their temporary file, and a large gzip member its own.

**Tests.** `TestOpenPipesShareTheirPairingMemory`, `TestSpilledRecordsKeepTheirOutcomes`.
