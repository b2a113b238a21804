# A repeated initial load confirms input that it has not read

**Who found it:** a model testing initial loads and restores.

**How it showed:** after an interruption, a run with `--assume-get` or with rewritten files of equal sizes exited with 0 and read nothing.

**Cause:** the input ID had only base names and sizes.

**Fix:** it also has modification times, entity tags and the overrides, and keeps the counts of `request_missing` and `revisit_unresolved`.

**Test:** `TestRepeatedInitialLoadReportsInputThatItHasNotRead`.

**Cost:** a rerun on copies with new modification times, or after a run of v0.4.0, completes the load but exits with 1.
