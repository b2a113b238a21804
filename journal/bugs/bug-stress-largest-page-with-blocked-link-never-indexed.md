# The largest page is never indexed if a link is blocked

**Who found it:** a model testing at the limits.

**How it showed:** the page was quarantined for exceeding the transaction limit.

**Cause:** the ranking queue and two copies of the rewritten page exceed 128 MiB.

**Fix:** the limit is 160 MiB. Quarantined pages are retried, so an upgraded worker indexes them.

**Test:** `TestWorstCaseDiffWithBlockedLinkFitsOneTransaction`.

**Cost:** a worker's collector leaves 240 MiB of slack instead of 192.
