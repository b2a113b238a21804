# The Scrapy pipeline ended the crawl at a 502

**Found** by a model testing the clients. One of two gateways behind nginx was killed.

**Cause.** 408 and 502 were not among the statuses to retry.

**Fix.** They are.

**Test.** `test_errors_of_gateway_and_proxy_are_retried`.

**Cost.** None.
