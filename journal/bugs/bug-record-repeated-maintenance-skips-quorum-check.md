# A repeated `maintenance` skips the quorum check

**Who found it:** a model that checked a record of requests against the promises.

**How it showed:** after a store of another zone had died, repeating the command for an open window succeeded.

**Cause:** `CheckRequest` returned early for a domain with a window.

**Fix:** only the check that the domain is known is skipped. The window of a stopped zone can still be extended.

**Test:** `TestRepeatedMaintenanceChecksTheQuorum`.

**Cost:** a window whose zone partly runs cannot be extended while the other zones lack a quorum.
