# Waiting requests held expanded lines that no limit counted

**Found** by a model that measured [nodes under overload](bug-memory-budget-is-no-bound.md). 32 concurrent bodies of 4.5 MB from a crawler trap took a gateway with 1 GiB to twice that.

**Cause.** A line of 45 KB can resolve to 16 MB of links. Each parser resolved its line before any limit saw it, and then waited with the result.

**Fix.** A gateway's parser gives up once the resolved links exceed 256 KiB and the line, and passes the line on unparsed. The request's own goroutine parses it again under one of a few slots, which it holds until the page is queued. A reservation inside the parsers was not used, because a later batch could then hold the slot that an earlier one needs.

**Test.** `TestRequestsThatWaitWithExpandedLinesStayWithinTheIngestLimits` and `TestExpandedLineKeepsAllItsLinks` in `internal/gateway`. With real processes and 40 s of that load, in alternating runs, the gateway's peak resident memory was 1,609 and 1,957 MiB before, and 285 and 280 MiB after.

**Cost.** The first 256 KiB of links of such a line are resolved twice. At most four such lines of each priority are parsed at once, and one that waits 10 s for a slot gets 429.
