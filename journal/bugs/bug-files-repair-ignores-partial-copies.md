# One flipped bit stops a store although both peers have the block

**Who found it:** a model testing run files.

**How it showed:** after a split and two drains, a store with one damaged section exited. Each peer had that section, in a partial copy of the file.

**Cause:** each request of a repair named the whole local file, and a peer serves only a copy that covers the request.

**Fix:** a repair requests each damaged section by itself, from any store. The index comes from the open file, from a copy that covers it, or from the entries of single sections. Damage that remains only in sections which no run uses is logged, and does not stop the store.

**Test:** `TestFileIsRepairedFromPartialCopies`, `TestRepairContinuesAfterSectionThatNoSourceHas` and `TestUnrepairedSectionStopsTheNodeOnlyIfRunUsesIt`.

**Cost:** assembling an index takes one request for each section.

**Still open:** a store stops if a file's index is lost at its start, and no peer has one of the file's unused sections. The offsets of the other sections are then unknown. A fix must build a smaller file under a new number, and prove that it covers every run. `TestStoreStartsWithDamagedIndexOfFileWithUnusedSections` is marked as expected to fail.

On an overloaded machine, one run of the reproduction still ended the store, and the next passed. The damaged file there had another size than any file of the peers. So it was probably a flush that the store had built itself, which is `damaged-file-without-copy-stops-store`. That was not confirmed.
