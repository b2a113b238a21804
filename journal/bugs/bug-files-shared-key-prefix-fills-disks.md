# Rows with a long shared key prefix filled all disks

**Who found it:** a model testing the run files.

**How it showed:** up to 320,000 rows whose keys shared 16,000 bytes were committed to disks of 512 MiB. Their flush took the headroom, and every write and deletion was then rejected.

**Cause:** admission took the prefix-coded size of a batch or a memtable, about 40 bytes a row, as a bound of its flush. But each block stores its first key twice, and ended after about 12 such keys.

**Fix:** a block with a long first key is longer, so the repeated keys take at most a twelfth of the whole keys. Admission reserves that for a write, and counts it for the memtables. The scheduler flushes by the same estimate. The format is unchanged.

**Tests:** `TestFlushOfKeysWithSharedPrefixMatchesItsEstimate`, `TestSharedKeyPrefixesAreReserved`, `TestRowsWithLongSharedPrefixAreRejectedBeforeTheirFlushTakesTheReserve`.

**Cost:** a point read among keys of over 8 KiB decodes up to twice as much. Admission walks the rows of a write once more.

**Not built:** prefix-coded separators would halve the space again, but need a new file format.

**One later failure.** On an overloaded machine, one run of the reproduction deleted only 100,000 of 192,000 rows in its 90 s, with 78 MiB free beside the ballast.

**Verdict: no stall reproduced.** Three more runs passed. One had the same 192,000 rows and 78 MiB, and took 45 s instead of 26 s; its store was then collecting. The tombstones of such rows are as large as the rows, 1.3 KB each, so the last fit only after the first have been collected. That takes a retention period, and the decoding of 16 KB for each key. We infer that the failed run lacked the CPU for that. `TestDeletionsOfRowsWithLongSharedPrefixResumeAfterCollection` forces the rejection, and passes without a change.
