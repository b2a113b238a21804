# Scrapy's download replaced a page although a reset had cut it

**Found** by a model that tested the crawler recipes. A response had neither a `Content-Length` nor chunks, and its connection was reset. The page lost its later links. With wget it kept them.

**Cause.** Twisted discards the reason why such a body has ended, so Scrapy gives the flag `partial` to a whole body and a cut one alike.

**Fix.** The pipeline wraps Twisted's `HTTPClientParser.connectionLost`, and makes any end but an orderly close a short body. Scrapy then retries the download. Twisted reports a TLS connection that ends with a FIN and no `close_notify` like a reset, so a second wrapper tells the two apart.

Skipping every `partial` response would lose all pages of servers that send no length. Requiring `</html>` would lose those that omit the optional tag.

**Test.** `test_body_without_length_needs_orderly_close` in `test/clients/test_scrapy_pipeline.py`, with and without TLS.

**Cost.** The pipeline depends on private parts of Twisted, and patches them for its whole process. A server that resets the connection after each whole body without a length is not indexed. A body that is cut by an orderly close still has the bytes of a whole one.
