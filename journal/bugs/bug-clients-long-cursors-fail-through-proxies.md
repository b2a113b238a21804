# Commands failed through proxies once URLs were long

**Found by** a model testing the clients.

**How it showed.** With URLs of 4,000 bytes, `backup` got 414 from nginx and 400 from HAProxy. So did the second page of `inlinks`.

**Cause.** Cursors are row keys, and were sent in the query string, which took up to 22 KB.

**Fix.** The commands send any query string over 4 KiB as the body of a POST, with the method in the header `Cutwater-Query-Method`. The gateway reads it after it has checked the token.

**Test.** `TestCommandsPassTheRequestLineLimitOfAProxy`.

**Cost.** Such a request needs a gateway of this release.
