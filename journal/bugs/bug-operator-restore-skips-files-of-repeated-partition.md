# A restore skips the files of a repeated partition

**Who found it:** a model testing the operator's tools.

**How it showed:** a killed restore continued from a second run of the same backup partition, and exited with 0 without a quarter of the pages.

**Cause:** a receipt had only the name of a file, and each run cuts its rows into files anew.

**Fix:** the receipt also has the file's checksum.

**Test:** `TestRestoreContinuesFromRepeatedPartition`.

**Cost:** a restore that an earlier release began sends its files again.
