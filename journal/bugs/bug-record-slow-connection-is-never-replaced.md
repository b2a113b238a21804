# One slow connection stops a gateway

**Who found it:** a model checking recorded requests against the promises.

**How it showed:** a gateway's open connection to the coordinators' leader got a delay of 5 s, and new connections none. Every ingest got 503.

**Cause:** probes use new connections, so they confirmed the path. Late bytes satisfied the keep-alive. Nothing closed the connection.

**Fix:** after a call to a coordinator or store times out, the process sends a ping on that connection, and a probe 0.5 s later. If the ping has no answer 0.5 s after the probe's, it closes the connection. The ping calls a method that no release has, which every server refuses at once.

**Test:** `TestSlowConnectionIsReplaced`, with coordinators and stores.

**Cost:** one ping after a timeout, and one probe if that is late.

**Regression:** on a link of low bandwidth, the probe overtook a ping that waited behind a large message, and the close aborted that message. A connection now stays open while a write is in progress, or if a read in the last second returned 1 KiB or more. `TestBusyConnectionIsNotReplaced` shows both directions.

**Rejected:** closing after several timeouts. A slow disk causes those too, and the close would fail the other calls.

**Limit:** Raft's connections have no calls that time out, and are not checked.
