# The spider's stop of file downloads dropped a page's 404 and redirect

**Who found it:** a model testing the Scrapy recipe.

**How it showed:** pages such as `/pkg/removed.js` stayed live after they answered 404 or 301 with a `text/plain` body.

**Cause:** the first version of [another fix](bug-clients4-scrapy-skips-links-within-host.md) stopped every such response after its header, and the gateway skips a fetch that broke off.

**Fix:** the download stops only after 64 KiB, and never for a start URL, so a recrawl sees each known page whole. Sending a stopped response as complete was rejected: an incomplete answer must not delete a page.

**Test:** `test_url_with_file_extension_can_stop_being_page` in `test/clients/test_site_spider.py`.

**Cost:** none.
