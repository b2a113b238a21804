# A large response on a slow link delays the others

**Who found it:** the fault harness, with seed 1185.

**How it showed:** at 1 MiB/s, a read of an absent cell waited 7 s behind a response of 8 MiB from the same store.

**Cause:** a client had one stream to a store for all but bulk scans and renewals, and a stream delivers in order.

**Fix:** a store holds a response to a read of 256 KiB or more, and answers with its ID. The client fetches it over another connection, or over the first if that fails. Held responses count as unsent memory, and are dropped with their stream or after a minute.

| Option that was not built | Why |
|---|---|
| The client chooses the connection | It does not know the size of a response. |
| The store refuses, and the client repeats the read on another connection | Each large read would run twice. |
| Fragments that alternate with small responses | They would still queue in the buffers of gRPC and TCP. |
| Slow responses make the store count as slow | It cannot tell whose link is slow, so one slow client would move leaders. |

**Tests:** `TestSmallReadDoesNotWaitBehindLargeResponseOnSlowLink` and `TestHeldResponseIsCountedUntilItIsSentOrAbandoned`.

**Cost:** one more round trip for each such response, and one more connection between a process and each store that sends it one. The throughput was not compared. A worker's claims stay on its main stream, since its other requests there belong to the same batches.
