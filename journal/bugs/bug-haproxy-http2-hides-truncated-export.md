# Through HAProxy with HTTP/2, curl exits with 0 on a truncated export

**Found by** a model testing the clients.

**Symptom.** The gateway was killed during a JSON Lines export through HAProxy 2.6.12. `curl` exited with 18 over HTTP/1.1 and with 0 over HTTP/2, in two runs of each.

**Verdict.** This is no bug of the gateway. The HTTP/1.1 runs show that its response reaches HAProxy as incomplete, and a killed process cannot signal more. The error is lost between HAProxy and `curl`.

The [API reference](../../docs/reference/http-api.md#complete-responses) requires a client to check the end of a response. All four bodies lacked the line `row_count`. The commands and the Python client make such a check.
