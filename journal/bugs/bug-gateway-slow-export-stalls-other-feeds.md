# One slow export stalls the large pages of all other streams

**Who found it:** a model testing [the reservations for large pages](bug-streams-of-large-pages-exceed-gateway-memory.md).

**How it showed:** at the default `--memory`, beside an export that was read at 100 kB/s, a feed of 200 pages of 1.3 MB delivered one page in 60 s.

**Cause:** each such page reserved 80 of 512 MiB, as for the largest possible page, until its client had received it. Each of the eight scans of an export took its own reservation.

**Fix:** an export holds one reservation at a time, as a feed did. A page first reserves for 2 MiB, and a larger one then for its measured size. No reservation exceeds half of the pool. The feed above takes 3.4 s, and 2.9 s alone.

**Tests:** `TestStalledExportsDoNotBlockLargePagesOfOtherStreams`, `TestExportHoldsOnePageReservation`.

**Cost:** a page over 2 MiB is read once more, and an export encodes its large pages one at a time. At 1 GiB two of the largest pages fit instead of one: nine Parquet exports of pages of 15 MB peaked at 761 MiB, and nine feeds at 364 MiB, in one run each.

**Still open:** `slow-clients-of-largest-pages-delay-streams`, in `TestTwoStalledExportsDoNotBlockFeedOfLargestPage`. Two slow clients of the largest pages fill the pool at 1 GiB, and six (calculated) at 4 GiB. Other large pages then wait in order of arrival. A fix must stop holding a whole page while its client reads, which was not attempted.
