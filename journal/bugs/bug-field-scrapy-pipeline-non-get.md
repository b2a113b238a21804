# The Scrapy pipeline committed answers to POST and HEAD, and cut bodies

**Found** by a model that tried the faults that other crawl tools have reported in public.

**Cause.** It sent no request, ignored the flags of the response, and sent what Scrapy had decompressed of a cut body.

**Fix.** It sends a request record, marks a download that ended early, and sends a compressed body as downloaded. The gateway's rules then decide. Scrapy's flag `partial` cannot, since complete bodies have it too.

**Test.** `test_only_complete_answer_to_get_replaces_page`.

**Cost.** A compressed body is held beside the decompressed one until its request is released, and a middleware's changes to it are not sent.
