# Clients without a token can use up the connections

**Who found it:** a model reading the documented limits.

**How it showed:** the manual stated it as a limit: 8,192 idle connections kept a gateway from accepting any other. The monitoring server had neither a limit nor an idle timeout.

**Cause:** the limit counted connections before any request had shown a token, and never closed one.

**Fix:** at the limit, a new connection replaces the oldest that has had no valid token. The monitoring server has 256 connections under the same rule, none of them protected, and an idle timeout of 2 minutes.

**Test:** `TestConnectionsWithoutTokenYieldToNewOnes`.

**Cost:** during such a flood a new client has [2 s](bug-gateway-connection-limit-resets-waiting-clients.md) to send its token.

Two bugs remained: [a flood evicted slow clients](bug-connections-without-token-evict-slow-client.md), and [a read token could exhaust the limits](bug-read-token-fills-shared-limits.md).
