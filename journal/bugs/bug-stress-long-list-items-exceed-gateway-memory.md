# Lists of long URLs exceed a gateway's memory

**Who found it:** a model testing limits under load.

**How it showed:** 24 requests for 10,000 inlinks with URLs of 4,000 bytes took a gateway with `--memory=1GiB` to 3 GiB.

**Cause:** the reservation assumed 1 KiB for each item.

**Fix:** each get and scan of a query extends its reservation to five times the bytes received, up to half of the memory for large reads. A refused query gets 429, and releases its reservation before another can be refused, so one always ends. That covers `duplicates`, `top`, `referrers` and lookups. The gateway peaked at 710 MiB.

**Test:** `TestQueriesReserveMemoryForTheBytesThatTheyRead`.

**Cost:** a query that reads over 100 KiB can get 429 while others hold that memory. Rows that a filter discards count too.

**Rejected:** ending a list at a byte limit. `top` has no cursor.
