# A transfer stayed on a source that sent 2 Mbit/s

**Who found it:** a model testing the last fixes.

**How it showed:** `drain` still waited after 90 and 121 s; at 755fa62 it ended after 30 to 35 s.

**Cause:** [a source yielded](bug-disks2-transfer-stays-on-slow-source.md) only if a chunk of about 256 KiB took 2 s.

**Fix:** the receiver measures the source's rate, as the highest of three windows of 2 s, so that one interruption does not count. Another sender replaces it, even while it sends, in two cases:

- The rest would take over twice as long as the whole shard at the source's own peak rate.
- The coordinator counts the source as slow, and the rest would take longer than the transfer has so far. This covers a source that was never fast.

A store that counts as slow replaces no source this way, and each source is replaced at most once in a transfer, so that it ends even if all are slow. A fixed minimum rate was rejected: it would restart transfers at each election on a network that is slow everywhere.

**Result:** in one run each, `drain` ended within 10 s of the fault at 2 Mbit/s, and within 15 s at 512 kbit/s. A drain under repeated restarts still ended.

**Tests:** `TestSourceThatHasBecomeSteadilySlowYields`, and the others in `internal/store/snapshot_rate_test.go`.

**Cost:** if the receiver's own link slows down and the leader changes, the transfer can start again without gain, once for each source.

That fix and its tests were removed when [transfers got several sources](../decisions/build-once.md). `TestSecondSourceShortensTransferAndSlowSourceDoesNotKeepIt` now covers this.
