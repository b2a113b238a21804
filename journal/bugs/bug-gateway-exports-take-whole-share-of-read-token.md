# Exports take all memory of a token

**Who found it:** a model testing [the shares of tokens](bug-read-token-fills-shared-limits.md).

**How it showed:** at `--memory=1GiB`, beside eight export streams, the large queries of the same token got 429 and its feeds sent nothing.

**Cause:** the 24 MiB of a stream divide the token's share exactly. Without shares the remainder of the division served queries by chance, and it was zero at 1.5 GiB.

**Fix:** an export stream is admitted only if its token could reserve another 24 MiB, or a tenth of the memory for large reads if that is less. A larger share for queries was rejected: it does nothing for a gateway without tokens.

**Test:** `TestExportsLeaveMemoryForQueriesAndFeeds`.

**Cost:** one stream fewer below 4 GiB, such as seven for a `read` token at 1 GiB. `cutwater export` retries the 429.
