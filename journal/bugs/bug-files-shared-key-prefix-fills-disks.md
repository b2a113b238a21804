# Rows with a long shared key prefix filled all disks

**Who found it:** a model testing the run files.

**How it showed:** up to 320,000 rows whose keys shared 16,000 bytes were committed to disks of 512 MiB. Their flush took the headroom, and every write and deletion was then rejected.

**Cause:** admission took the prefix-coded size of a batch or a memtable, about 40 bytes a row, as a bound of its flush. But each block stores its first key twice, and ended after about 12 such keys.

**Fix:** a block with a long first key is longer, so the repeated keys take at most a twelfth of the whole keys. Admission reserves that for a write, and counts it for the memtables. The scheduler flushes by the same estimate. The format is unchanged.

**Tests:** `TestFlushOfKeysWithSharedPrefixMatchesItsEstimate`, `TestSharedKeyPrefixesAreReserved`, `TestRowsWithLongSharedPrefixAreRejectedBeforeTheirFlushTakesTheReserve`.

**Cost:** a point read among keys of over 8 KiB decodes up to twice as much. Admission walks the rows of a write once more.

**Not built:** prefix-coded separators would halve the space again, but need a new file format.

**Still open.** On an overloaded machine, one run of the reproduction left the stores 78 MiB of a reserve of 352 MiB, and only 100,000 of 192,000 rows could be deleted. The cause was not traced. The README lists it without a test.
