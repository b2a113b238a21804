# The example spider ignored a redirected robots.txt

**Found by** a model testing the clients.

**Symptom.** If `/robots.txt` answered 301, disallowed pages were crawled and indexed.

**Cause.** `REDIRECT_ENABLED = False` applies to the request for the rules too, and Scrapy parsed the body of the 301 as empty rules.

**Fix.** `RobotsRedirectMiddleware` follows the redirects of that request only. If `/robots.txt` is itself the first URL of a host, Scrapy takes the rules from that response, which the index must get as a redirect. The middleware therefore loads the rules first. The guide's settings include it.

**Test.** `test_redirected_robots_txt_is_obeyed`.

**Cost.** A project that has copied the pipeline needs the new setting. Pages that were indexed against the rules stay until they are deleted, blocked or expired.
