# The Scrapy spider never fetched the targets of a UTF-16 page

**Found by** a model testing the clients. The spider of v0.4.0 did fetch them.

**Symptom.** Each such request failed with `InvalidHeaderName`, the duplicate filter kept its URL, and Scrapy exited with 0. A link was also skipped if its query had a character that the page's charset lacks, and `d//e` was fetched as `d/e`.

**Cause.** The spider gave each request the encoding of the linking page, which Scrapy also applies to headers. `urljoin` removes empty segments.

**Fix.** The spider encodes the query itself, as a browser and the index do, and every request is UTF-8. Empty segments get [the placeholder](bug-scrapy-omits-url-with-empty-component.md).

**Tests.** `test_targets_of_page_in_another_charset_are_crawled`, `test_target_with_empty_component_is_crawled`.
