# The example spider skipped links within its hosts

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** pages such as `/wiki/File:A.jpg` were never requested, and a start URL with `LocalHost` ended the crawl after one page. Tests of the same kind showed that a byte order mark lost the first start URL, and that an invalid start URL lost all later ones, each with exit code 0.

**Cause:** Scrapy's link extractor drops links by their file extension. The spider compared the raw host of a start URL with the normalized hosts of links, and built its start requests only during the crawl.

**Fix:** links are followed whatever their extension. For those that Scrapy would have dropped, the download stops after 64 KiB unless it is HTML; whole downloads would have sent every linked image to the gateway, and failed the crawl behind a proxy that limits bodies. Hosts are compared in normalized form, and all start URLs are checked before the first request.

**Test:** `test_page_with_file_extension_is_crawled_and_image_is_not_downloaded`, `test_hosts_are_compared_in_normalized_form`, `test_url_file_may_have_byte_order_mark_and_crlf` and `test_invalid_start_url_fails_before_any_request` in `test/clients/test_site_spider.py`.

**Cost:** one request, and up to 64 KiB, for each linked file.
