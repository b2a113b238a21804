# The example spider resolved links differently from the index

**Found by** a model testing the clients.

**Symptom.** The targets of `\news\a`, `\\host\b`, `http:///host/c` and `..;x` stayed absent, and Scrapy exited with 0. So did a link inside 3,000 nested elements, and one with `€` in its query on a GBK page.

**Cause.** `urljoin` does not follow the WHATWG URL Standard. lxml stops building its tree at a limit on depth. Python's GBK lacks the byte 0x80.

**Fix.** `join_url` implements the standard's resolution for HTTP, without `urljoin`. Links come from the events of lxml's parser, without a tree. `€` is encoded as `%80` in GBK.

For 20,000 random references, the URL that the spider would request and the target in the index were the same whenever either was on the crawled host.

**Tests.** `test_references_are_resolved_as_in_index`, `test_deeply_nested_link_is_crawled`, `test_euro_sign_in_query_of_gbk_page_is_crawled`.
