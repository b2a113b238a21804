# Scrapy cannot request a URL with an empty `;` or `?` component

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** a crawl had links to `/e?` and `/m;`, which the index keeps apart from `/e` and `/m`, and no such pages.

**Cause:** Scrapy's link extractor, its `Request` and Twisted each drop the empty component.

**Fix:** none was attempted; the bug is **open**. The pipeline [no longer commits another page's content](bug-scrapy-commits-response-under-unrequested-url.md) under such a URL.

**Test:** `test_url_with_empty_component_is_indexed`, which is expected to fail.
