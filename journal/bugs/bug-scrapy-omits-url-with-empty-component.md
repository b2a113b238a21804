# Scrapy cannot request a URL with an empty `;` or `?` component

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** a crawl had links to `/e?` and `/m;`, which the index keeps apart from `/e` and `/m`, and no such pages.

**Cause:** `urljoin`, Scrapy's `Request`, `urldefrag` and Twisted each split a URL and join it again without the empty component. The HTTP/2 handler also drops parameters that are not empty: nginx logged `/d` for `/d;e`, and the pipeline did not reject that response.

**Fix:** the pipeline patches Twisted's `URI`, Scrapy's `urldefrag` and the HTTP/2 stream, so that they send the target of `Request.url`. Its [rejection of such URLs](bug-scrapy-commits-response-under-unrequested-url.md) is gone. The spider puts a placeholder into each empty component while it resolves a link. An earlier cache entry of such a URL is a miss, since it may hold another URL's response.

Scrapy's `verbatim_url` key alone was tried first. It keeps the `?` in `Request.url`, but not in the request that is sent.

**Tests:** `test_url_with_empty_component_is_indexed`, `test_target_with_empty_component_is_crawled` and `test_cache_entry_from_inexact_request_is_miss`. HTTP/2 needs a package that the tests lack, and was checked once against nginx's log.

**Cost:** three more patches of internals. Another spider must pass `verbatim_url` to keep an empty query; otherwise it fetches and commits the URL without it.
