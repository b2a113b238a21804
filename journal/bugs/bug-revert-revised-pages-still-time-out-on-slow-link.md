# After a link has slowed, revised pages still get 503

**Who found it:** a model testing [the earlier fix](bug-prune-revised-pages-never-commit-on-slow-link.md).

**How it showed:** the link of a running gateway slowed to 2 Mbit/s. 1,000 pages with a greater `revision` got 503 from a healthy cluster in four attempts.

**Cause:** a request counted as progress only until its write returned. The kernel's send buffer had grown at the earlier speed, and held 7 to 9 s of data.

**Fix:** a request counts until the store has acknowledged its bytes. Each silence check of a stream with pending requests reads `SIOCOUTQ`. A request keeps the offset of its end, so later uploads do not prolong its progress.

**Failed attempt:** `TCP_NOTSENT_LOWAT` of 128 KiB passed the tester's script, but lowered the throughput of one connection with a round trip of 80 ms. Measured in Mbit/s through a TUN device that delays packets, in three alternating runs on an overloaded machine:

| Limit of `tcp_wmem` | Without the option | With it |
|---|---|---|
| 4 MiB | 292 to 296 | 275 to 278 |
| 32 MiB | 2,472 to 2,592 | 2,103 to 2,158 |

**Cost:** at most four `ioctl` calls per second and store, and one atomic addition per frame. No socket option changes.

**Limit:** the send queue is not read outside Linux, for a tunnel, or for a custom dialer. The buffer of a TCP proxy is not visible either. In one run with 3,000 pages, the first attempt got 503 after 131 s for one page, whose commit was undetermined. The second attempt got 200. Before the fix, no attempt confirmed any.

**Tests:** `TestRevisedPagesCommitWhileSendBufferDrains` fails without the fix. `TestIngestWithoutQuorumTimesOutWithSendBuffer` checks that the timeout still ends, and `TestUnacknowledgedBytesAreCountedUntilPeerReads` uses a real socket. The tester's script commits in its first attempt, also at 1 Mbit/s. Its exit code alone is too weak: a build that did not yet read the queue passed in the fourth attempt.

**Lead of a model testing this fix, from one run each:** 2,000 revised pages at 1 Mbit/s, and 4,000 at 2 Mbit/s, got one 503 and committed in the retry.
