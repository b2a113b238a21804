# Scrapy cannot request a URL with an empty `;` or `?` component

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** a crawl had links to `/e?` and `/m;`, which the index keeps apart from `/e` and `/m`, and no such pages.

**Cause:** Scrapy's link extractor, its `Request` and Twisted each drop the empty component.

**Fix:** none; the bug is **open**. Scrapy's `verbatim_url` key was tried. It keeps the `?` in `Request.url`, but Twisted's `URI.originForm` still gave `/e` and `/m`, `urldefrag` dropped the `?` before a fragment, and both `LinkExtractor` and `Response.urljoin` returned the URLs without either component. The HTTP/2 handler builds its path separately. A fix would replace URL resolution in the user's own spider, and patch both handlers, so it was not written. The pipeline [no longer commits another page's content](bug-scrapy-commits-response-under-unrequested-url.md) under such a URL.

**Test:** `test_url_with_empty_component_is_indexed`, which is expected to fail.
