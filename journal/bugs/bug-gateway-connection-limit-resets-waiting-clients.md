# At the connection limit, each waiting client resets the one before it

**Who found it:** a model testing the gateway's fixes.

**How it showed:** with 8,192 authorized connections, 197 of 200 waiting clients were reset. They had waited and been served before [the fix for connections without a token](bug-connections-without-token-exhaust-limit.md).

**Cause:** the oldest connection without a token was the one accepted a moment earlier, whose request was still unread.

**Fix:** a connection is replaced only once it is 2 s old.

**Test:** `TestNewConnectionHasTimeToShowItsToken`.

**Cost:** during a flood without tokens, a gateway accepts at most 8,192 connections in 2 s.
