# An export or feed during a restore gets status 200

**Who found it:** a model testing the HTTP API.

**How it showed:** during a restore, `GET /v1/export/FILE` and `GET /v1/changes` answered 200, an error line and a broken connection. The docs promise 503.

**Cause:** both send their headers before their first read, and only a shard knows of a restore. The plan of an export reads no row at all.

**Fix:** each first reads one cell in the first shard of its range. That is a shard which it needs anyway; asking the shard of the metadata would have added a dependency. The pins that let a client resume are kept as after any other interruption.

**Test:** `TestExportsAndFeedsGetStatus503DuringRestore`.

**Cost:** one point read for each request. An unavailable first shard now also gives 503. A failure in a later shard still ends the stream with an error line.
