# One flipped bit stops a store although both peers have the block

**Who found it:** a model testing run files.

**How it showed:** after a split and two drains, a store with one damaged section exited. Each peer had that section, in a partial copy of the file.

**Cause:** each request of a repair named the whole local file, and a peer serves only a copy that covers the request.

**Fix:** a repair requests each damaged section by itself, from any store. The index comes from the open file, from a copy that covers it, or from the entries of single sections. Damage that remains only in sections which no run uses is logged, and does not stop the store.

**Test:** `TestFileIsRepairedFromPartialCopies`, `TestRepairContinuesAfterSectionThatNoSourceHas` and `TestUnrepairedSectionStopsTheNodeOnlyIfRunUsesIt`.

**Cost:** assembling an index takes one request for each section.

**Fixed later:** [a lost index](bug-damaged-index-of-partly-used-file-stops-store.md) of a file with unused sections.

On an overloaded machine, one run of the reproduction still ended the store. That repeated on one core. The damaged file had 2,053,538 bytes, and the peers had those rows in one of 2,329,614, so the store had rewritten it itself. That is [a file without a copy](bug-damaged-file-without-copy-stops-store.md), and the same state passes with that fix.
