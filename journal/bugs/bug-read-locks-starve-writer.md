# Read locks starved a writer

**Found by** a model checking the documented limits.

**Symptom.** `Update` never committed while other transactions kept taking read locks on its cell.

**Cause.** A read lock that commits after a writer's start aborts it, and nothing made the readers pause for the retry.

**Fix.** An `Update` that loses twice in a row on a cell that it writes reserves the cell at its leader. New read locks then conflict until the cell is written, or for about two of the writer's attempts. The reservation only paces: no safety property depends on it. The cost is that those readers retry, for the whole period if the writer dies.

**Tests.** `TestReadLocksDoNotStarveUpdate`.
