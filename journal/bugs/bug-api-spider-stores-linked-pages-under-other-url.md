# The example spider stored linked pages under escaped URLs

**Found by** a model testing the clients.

**Symptom.** The targets `/list?tag[]=a`, `/gone[1]` and `/final|x` stayed absent, and their pages had no inlinks.

**Cause.** Scrapy's `Request` and `LinkExtractor` escape those characters. Only start URLs were exempt.

**Fix.** The spider reads each `href` itself, and requests every target with only the escapes that a browser adds.

**Tests.** `test_target_is_requested_without_new_escapes`.
