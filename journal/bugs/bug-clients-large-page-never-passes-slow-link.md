# A large page never passes a slow gateway link

**Who found it:** a model testing clients.

**How it showed:** at 16 Mbit/s, a page with 14.5 MB of links got 503 on every attempt.

**Cause:** a client ended a stream that had no whole message for 1.5 s plus the size at 4 MiB/s, and a store sent no keep-alive before it had the whole request. Large responses had the same limit. Below 12 Mbit/s, the 10 s for a page were too short as well.

**Fix:** a client counts any byte on the connection as a sign of life, and a store sends keep-alives while bytes arrive. A batch has 1 s more for each 512 KiB of its largest page.

**Test:** `TestLargeValuePassesSlowLinkInBothDirections`, `TestLargePageHasTimeForItsUpload`.

**Cost:** a batch with a page of 16 MiB waits up to 42 s for a shard that does not answer. A client waits for a slow store for as long as bytes move.
