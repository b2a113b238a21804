# The manual's nginx configuration could not reach a gateway with TLS

**Found by** a model testing the clients.

**Symptom.** With `proxy_pass https://gateways`, nginx 1.22 answered every request with 502.

**Cause.** A gateway accepts only TLS 1.3, which the default `proxy_ssl_protocols` of that nginx lacks. The manual had no example for TLS.

**Fix.** The manual has the directives, with HTTP/1.1 and the verification of the gateway's certificate, which nginx also omits by default.

Accepting TLS 1.2 was rejected. It would make the default configuration work, but that one sends access tokens to an unverified server, so a correct one needs directives anyway.

**Test.** `TestProxyReachesGatewayWithTLSByDirectivesOfManual` runs nginx with the manual's text.
