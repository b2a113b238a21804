# The console said Healthy while full disks refused every page

**Who found it:** a model testing the console.

**How it showed:** ingest got 429 `disks are full`, and the badge said *Healthy*. It also did while the fsyncs of one store hung.

**Cause:** the console read neither a store's disk level nor its `slow_cause`.

**Fix:** an alert names the stores whose disk is full or exhausted, and another those that are slow.

**Test:** `TestConsoleNamesStoreWithoutDiskSpace` and `TestConsoleNamesSlowStore` in `internal/gateway`.

**Cost:** none.
