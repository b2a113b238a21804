# A backup accepts chunks that a proxy has replaced

**Who found it:** a model reading the journal.

**How it showed:** a proxy answered with well-formed empty chunks, and `backup --partition` exited with 0. Only the last partition of the restore failed. A cache that ignored the query was accepted too.

**Cause:** nothing tied a chunk and its next cursor to the request.

**Fix:** the gateway sends `Cutwater-Chunk-Checksum`, over the request's parameters, the next cursor and the content. The command verifies it, and requires it from cluster version 8 on.

**Test:** `TestPartitionedBackupThatLosesChunksFails`. The tests of the restore's checks now take their damaged backups through a gateway that names no cluster version.

**Cost:** a CRC-32 of each chunk at both ends. After the finalization, a gateway of v0.4.0 among upgraded ones causes retries.

**Rejected:** exchanging totals between the partitions, which covers only the link index, and neither increments nor notifications.
