# Feeds with totals exceed the stores' memory

**Who found it:** a model testing limits under load.

**How it showed:** four feeds with `--totals`, over links to URLs of 4 KB, took stores with `--memory=512MiB` to 5.6 GiB, and the gateway to 4.3 GiB.

**Cause:** a page of changes was limited by its prefix-coded size, and the gateway expanded each key. A store bounded waiting reads by their number. A section ended by the size of its blocks alone, so its index had megabytes of separators, and each cursor held one.

**Fix:** a page also ends at 2 MiB of whole keys. A store admits large read requests by their bytes, and has the others repeated. A section also ends at 256 KiB of separators. The large indexes of existing files are charged to the read memory, and a get adds no readers while that is over its limit. The stores peaked at 383 MiB, and the gateway at 418 MiB.

**Test:** `TestPageOfChangesIsBoundedByItsWholeKeys`, `TestLargeReadRequestsAreAdmittedByTheirBytes`, `TestLongSeparatorsEndSection`, `TestCursorIsChargedForLargeSectionIndexOnce`, `TestSharedReadAddsNoReaderWhileReadMemoryIsOverLimit`.

**Cost:** files of keys with a long common prefix have more sections, and so a larger file index in memory: one separator for each 256 KiB of them.

**Failed attempt:** charging the indexes, without smaller sections, bounded the memory, but the feeds did not end in 120 s. Reading indexes again took 58% of the store's CPU time, and much of that was in added readers.
