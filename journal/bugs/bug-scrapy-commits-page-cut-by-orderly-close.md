# A page without a length that an orderly close has cut is committed as a whole one

**Found by** a model reviewing the Scrapy pipeline.

**Symptom.** A response with neither `Content-Length` nor chunks loses its later links if the server closes the connection early.

**Cause.** For such a response, the orderly close is the only mark of its end (RFC 9112, section 6.3).

**Fix.** None exists: the bytes are those of a shorter, whole page. Skipping every such response would lose all pages of servers that send no length.

**Tests.** `test_body_without_length_needs_orderly_close` covers the ends that can be told apart.
