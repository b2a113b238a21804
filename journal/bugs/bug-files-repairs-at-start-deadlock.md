# Stores that each have a different damaged file never start

**Who found it:** a model testing run files.

**How it showed:** three stores, each with a damaged index in another file, restarted together. Each exited after 15 s with `no other store has provided a copy of the file`, at every restart.

**Cause:** a store repaired files while it opened its catalog, and served its own only afterwards.

**Fix:** a store opens all intact files first. Its first repair starts the server, which serves only files and tunnels until the replicas are open. A start without damage is unchanged.

**Test:** `TestStoresThatStartTogetherRepairEachOther`.

**Cost:** one atomic load for each call and stream that a store accepts.
