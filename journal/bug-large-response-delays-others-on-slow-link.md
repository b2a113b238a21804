# A large response on a slow link delays the others

This bug is open.

**Who found it:** the fault harness, with seed 1185.

**How it shows:** at 1 MiB/s, a read of an absent cell waited 7 s behind a response of 8 MiB from the same store. If the slow link is the store's, and its appends still arrive in time, it keeps its leaders.

**Cause:** a client has one stream to a store for all but bulk scans and renewals, and nothing measures the delay of responses.

**What was done:** such a response [now arrives](bug-clients-large-page-never-passes-slow-link.md), and [a wrong MTU is rerouted](bug-wrong-mtu-is-never-rerouted.md). Two further changes were considered and not built. A client cannot choose a connection by the size of a response, which it does not know. A store cannot tell from a slow response whether its own link or the client's is slow, so one slow client would move leaders.

The [tail of freshness with 2 s of queue](partial-partitions.md#a-queue-of-seconds) was not measured again.

**Test:** `TestSmallReadDoesNotWaitBehindLargeResponseOnSlowLink`, expected to fail.
