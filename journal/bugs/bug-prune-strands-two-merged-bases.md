# Two merged bases stayed `keep_unrecorded` after `prune` removed their source

**Who found it:** a model testing `backup prune`.

**How it showed:** one backup was merged twice, and each copy got an increment. `prune` removed the source, and then kept both copies after their increments were gone.

**Cause:** the source had the records of both increments, and each copy only its own. `releaseCopies` therefore found no copy that could replace the source.

**Fix:** a source stays while its recorded increments refer to more than one copy.

**Cost:** the source and its chain stay for that long. Copies that are already affected need `--no-unrecorded-increments`.

**Test:** `TestPruneReleasesTwoMergedBasesOfOneSource` failed without the fix.
