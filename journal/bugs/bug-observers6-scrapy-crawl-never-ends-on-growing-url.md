# The example spider did not end on a site whose links grow

**Who found it:** a model testing the fixes of the example spider.

**How it showed:** every page linked to `/login?next=` and its own URL. After 30 s the spider was requesting URLs of 430,535 bytes.

**Cause:** [another fix](bug-clients4-scrapy-recrawl-skips-long-url.md) had turned `URLLENGTH_LIMIT` off, the only bound on such a chain.

**Fix:** the limit is 4,096 bytes, as in the index.

**Test:** `test_link_past_url_limit_of_index_is_not_crawled` in `test/clients/test_site_spider.py`.

**Cost:** none.
