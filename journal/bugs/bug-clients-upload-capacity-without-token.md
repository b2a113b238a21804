# A request without a token blocks every upload in parts

**Who found it:** a model testing clients.

**How it showed:** `GET /v1/ready` with the headers of an upload reserved all 64 MiB, and an empty part renewed that. Large ingests and restores through a proxy got 429 without end.

**Cause:** every route assembled parts, the public one too, and all scopes shared one pool.

**Fix:** only routes that read a body accept parts, and all of those need a token. The read scope has a pool of its own, and an empty part is refused.

**Test:** `TestOnlyWritersReserveTheUploadCapacityOfWriters` and `TestRoutesWithBodyAreThoseOfTheDocument`.

**Cost:** a gateway can hold 16 MiB more, for lookups that arrive in parts.
