# The example spider followed a UTF-8 `Location` to another URL

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** `Location: /café` gave a request for `/caf%C3%83%C2%A9`, and the real target was missing from the index.

**Cause:** the spider decoded the header as Latin-1, and Scrapy encoded the result as UTF-8.

**Fix:** the non-ASCII bytes of `Location` and `Refresh` are percent-encoded as they are, as the index does.

**Test:** `test_header_target_keeps_its_bytes` in `test/clients/test_site_spider.py`.

**Cost:** none.
