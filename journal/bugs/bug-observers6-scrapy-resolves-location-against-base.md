# The example spider resolved `Location` against a `base` element

**Who found it:** a model testing the fixes of the example spider.

**How it showed:** a 301 from `/docs/old` to `new`, whose body had `<base href="/assets/">`, gave a request for `/assets/new`. The real target was missing from the index.

**Cause:** `Response.urljoin` uses the document's base URL.

**Fix:** the targets of headers are resolved against the response's URL. Those of the document are already absolute.

**Test:** `test_header_target_is_resolved_without_base_element` in `test/clients/test_site_spider.py`.

**Cost:** none.
