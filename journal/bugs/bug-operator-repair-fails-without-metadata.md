# `verify --repair` failed after the metadata's shard was lost

**Found by** a model testing the operator's tools. After `recover-shards` without a copy of that shard, the runbook's repair got HTTP 500, "suffix list has no rules".

**Cause.** Only `Index.Refresh` recreates the metadata in a new history, and verification did not call it.

**Fix.** `BeginVerification` takes a timestamp, which brings the new history, and calls `Refresh` before it chooses its snapshot. A node that recreates metadata logs a warning, since blocks may be lost with it.

**Test.** `TestRepairRecreatesMetadataThatANewHistoryLacks`.

**Cost.** One timestamp for each verification.
