# A tiny `--split-bytes` exhausted a store's memory

**Found by** a model testing replication.

**Symptom.** With `--split-bytes 2` and `--memory 512MiB`, a store passed 2 GiB.

**Cause.** The flag had no minimum, and an inspection kept 16 samples for each `--split-bytes` of a partition.

**Fix.** The flag needs at least 1 MiB. An inspection cuts a partition into at most 1,024 parts of at least a block, which also bounds it after a large decrease of the flag.

**Test.** `TestSplitBytesBelowMinimumIsRefused`.

**Cost.** A configuration with a smaller value no longer starts.
