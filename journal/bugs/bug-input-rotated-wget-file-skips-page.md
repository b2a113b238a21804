# A page at the start of a rotated wget file was skipped

**Found** by a model that tested the fixes of crawl input. With `--warc-max-size`, wget also starts a new file between a request and its response. Ingested one file at a time, such pages were skipped as `request_missing`. No release had this.

**Cause.** A response that names an absent request was never shown to answer a GET.

**Fix.** GNU Wget has one method for a crawl: with `--post-data` we saw it POST to every URL, `robots.txt` included. If `warcinfo` names it, a live page with a body counts as a GET when the next request is a plain GET. A request in another file of the `ingest` still wins. Redirects and 404s stay skipped, since the method changes after a redirect, and a 404 may answer a HEAD. Forks with scripts are left out.

Inferring the same for every crawler was rejected: a browser's POST lies among GETs.

**Test.** `TestPageAtStartOfRotatedWgetFileIsRead`.

**Cost.** None measured.
