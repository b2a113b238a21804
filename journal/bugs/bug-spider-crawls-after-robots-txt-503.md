# The example spider crawls a site whose robots.txt answers 503

**Found by** a model testing the clients.

**Symptom.** If `robots.txt` still answers 503 after Scrapy's retries, the spider fetches every page. RFC 9309 asks a crawler to assume that all are disallowed.

**Cause.** Scrapy's `RobotsTxtMiddleware` parses the body of any response as rules.

**Verdict.** Not changed. The spider sets `ROBOTSTXT_OBEY`, and has Scrapy's policy. The manual promises no other, and the index has exactly the pages that were fetched. The [redirected file](bug-scrapy-spider-ignores-redirected-robots-txt.md) differed: there, a setting that the guide requires had disabled Scrapy's own handling. `block` removes pages that should not have been fetched.
