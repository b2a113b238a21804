# A name server that fails quickly keeps a node from reconnecting

**Who found it:** a model reading the code; one checking recorded requests reproduced it.

**How it showed:** while the name server returned SERVFAIL, a gateway that had lost its connections answered every ingest with 503.

**Cause:** the last addresses were used only once a lookup had taken 250 ms. An earlier error was returned.

**Fix:** they are used after any error, except the answer that the host does not exist.

**Test:** `TestLastAddressesServeUntilHostIsNotFound`.

**Cost:** none.
