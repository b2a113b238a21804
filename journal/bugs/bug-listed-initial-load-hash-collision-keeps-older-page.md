# An initial load keeps the older of two versions whose hashes collide

**Who found it:** a model testing the known issues.

**How it showed:** a search of 9 s found two fetches of one URL with equal hashes. The load kept the one that arrived last.

**Cause:** a candidate's engine timestamp was 57 bits of unkeyed XXH3.

**Fix:** from cluster version 8 it is SHA-256 of a random key, which the shard stores, and the value. A seed for XXH3 was not used, since that hash makes no claim against chosen input.

**Test:** `TestInitialLoadKeepsTheLaterOfTwoVersionsWithCollidingHashes`.

**Cost:** stores and gateways compute SHA-256 of each page; that was not measured. A program of v0.4.0 cannot derive the views of such a load, and is told so.
