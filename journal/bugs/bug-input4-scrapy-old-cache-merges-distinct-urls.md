# Scrapy's HTTP cache answered a request with the response for another URL

**Found** by a model that tested [the exact fingerprinter](bug-clients3-scrapy-spider-merges-distinct-urls.md) on a cache of the earlier spider. The target of a redirect from `/p?b=2&a=1` to `/p?a=1&b=2` stayed absent.

**Cause.** Scrapy's default key of the first URL is the exact key of the second, and nothing compared the URL of an entry with that of the request.

**Fix.** An entry for another URL is a miss, in any storage. The comparison has the normalization of the fingerprinter.

**Test.** `test_entry_of_another_url_is_cache_miss` in `test/clients/test_scrapy_pipeline.py`.

**Cost.** URLs that a fingerprinter merges replace each other's entry. A response whose download handler has changed its URL is never a hit.
