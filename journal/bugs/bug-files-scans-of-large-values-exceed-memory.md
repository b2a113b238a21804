# Scans of large values exceed a store's memory

**Who found it:** a model testing the storage engine.

**How it showed:** eight scans of one cell of 15 MiB took a store with `--memory=512MiB` to 3.4 GiB.

**Cause:** each cursor of a merge held a block twice, with its value. Admission counted reads, not bytes.

**Fix:** a cursor keeps only the key of a value of 512 KiB or more, and an iterator the last such value. Compactions and checksums use the same iterator. Each read of a leader also charges a `memory.Pool` before it allocates a large block, index or result. One read at a time may exceed the pool, so any size ends and no two wait for each other. The store peaked at 410 MiB.

**Test:** `TestLargeValueIsReadWhenItsKeyIsNextAndFailureEndsScan`, `TestReadOfLargeValuesChargesForOneOfThem`, `TestEngineReadChargesReadMemoryUntilItEnds`, `TestOneAccountAtATimeExceedsLimitOfPool`.

**Cost:** a merge of several runs can read a large value twice. Beyond a sixteenth of `--memory`, up to 256 MiB, large reads run one at a time. Neither cost was timed.
