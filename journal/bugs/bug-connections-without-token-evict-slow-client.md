# Connections without a token evict a slow client

**Who found it:** a model reading [an earlier fix](bug-connections-without-token-exhaust-limit.md).

**How it showed:** at the connection limit, a client that needed 3 s for its headers was closed. On the monitoring port, any flood closed the scraper's connection.

**Cause:** a new connection replaced the oldest without a token, whoever had opened the others.

**Fix:** such connections are grouped by source, an IPv4 address or an IPv6 /64, and by whether they have begun their first request and not finished it. The oldest of the largest group is replaced, on both ports.

**Tests:** `TestFloodReplacesOnlyConnectionsOfItsSource`, `TestSlowClientIsServedAtConnectionLimit`.

**Cost:** each replacement visits all groups.

**Still open:** if the flood sends unfinished requests from the client's own address, as behind a TCP proxy, nothing distinguishes the two before the token arrives. The same holds for a flood from thousands of networks. The last case of the second test shows the former. Sparing each connection until the header timeout was rejected: one byte on each of 8,192 connections would then delay every new client by 10 s.
