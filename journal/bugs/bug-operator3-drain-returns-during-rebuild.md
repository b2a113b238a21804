# `drain` returned during a rebuild of the coordinators

**Who found it:** a model testing the operator's tools.

**How it showed:** a waiting `drain` exited with 0 while its store had the only copy of every shard.

**Cause:** a store that the status does not list counted as drained, and a rebuilt group lists none at first. A rebuild could also lose the drain mark, and the command then never ended.

**Fix:** after each status the client takes a timestamp, which a rebuilt group allocates only once it has started a new history. In a new history it discards that status and repeats the request.

**Test:** `TestDrainContinuesAfterRebuild`.

**Cost:** a drain takes five timestamps a second, and does not start while the oracle allocates none.
