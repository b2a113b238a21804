# A Scrapy recrawl fetched a known page under another URL

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** wget had indexed `/q?a[]=1`. The documented recrawl fetched `/q?a%5B%5D=1`, which is another page, and `expire` deleted the first.

**Cause:** `scrapy.Request` escapes characters that the URL Standard leaves as they are.

**Fix:** the example spider requests an ASCII start URL verbatim if Scrapy would change only its escapes.

**Test:** `test_start_url_is_requested_without_new_escapes` in `test/clients/test_site_spider.py`.

**Cost:** none.
