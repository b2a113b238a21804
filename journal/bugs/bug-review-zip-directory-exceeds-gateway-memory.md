# A ZIP directory exceeds a gateway's memory

**Who found it:** a model reviewing the gateway.

**How it showed:** an upload of 2 MiB, a ZIP file inside a ZIP file, took a gateway with `--memory=1GiB` to 3.2 GiB.

**Cause:** package `zip` loads the whole directory, here 15 million records, before any check.

**Fix:** it may read 16 MiB while it opens an archive, in gateways and in `cutwater ingest`. The gateway peaked at 175 MiB.

**Test:** `TestZIPDirectoryIsLimitedButItsEntriesAreNot`.

**Cost:** an archive with a larger directory, which has over 100,000 entries with ordinary names, is rejected and must be extracted.
