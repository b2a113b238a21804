# The Python client did not retry a proxy's 408

**Found by** a model testing the clients, in the code.

**Symptom.** A call failed at once if a proxy timed out while it waited for the request.

**Cause and fix.** `RETRYABLE_STATUSES` lacked 408, which the commands and the Scrapy pipeline retry.

**Test.** `test_request_timeout_of_proxy_is_retried`.
