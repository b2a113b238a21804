# A rolling restart fails requests behind a proxy

**Who found it:** a model testing clients.

**How it showed:** behind HAProxy's default health check, 8 restarts gave about 25 responses with 503, and one with 502.

**Cause:** HAProxy needs up to 6 s to mark a server down, and a gateway served for only 5 s. The 502 was a connection that had been accepted when `http.Server.Shutdown` began, which closes it without a response.

**Fix:** the default `--shutdown-delay` is 8 s. The gateway then closes its port, and reads requests for one more second.

**Test:** `TestStoppingGatewayAnswersConnectionThatItHasAccepted`.

**Cost:** a gateway stops 4 s later.
