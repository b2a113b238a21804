# No node connects by name while the first name server is down

**Who found it:** a model reading the code.

**How it showed:** not seen on a running cluster. A resolver waits 5 s before it asks its next name server, and a dial has 2 s.

**Cause:** each dial began a lookup and cancelled it, so none finished.

**Fix:** a lookup outlives its dial. A dial whose lookup takes over 250 ms uses the last result. A longer dial timeout was rejected: it would delay every reconnection after a partition, and the probes of links have only 1 s.

**Test:** `TestLookupThatOutlastsOneDialServesTheNext`, with a simulated resolver.

**Cost:** the addresses of a name are tried in turn, each with a share of the timeout, and no longer IPv4 and IPv6 in parallel.
