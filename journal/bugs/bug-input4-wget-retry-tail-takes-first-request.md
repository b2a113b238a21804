# The tail of wget's retry was paired with the request of the first attempt

**Found** by a model that added rotated wget files to a checkpointed `ingest` in random order. The file with the `Range` request was still absent, and a page went from 30 links to 7.

**Cause.** If the request that a response names was not found, one with the same URL and about the same date was used. The search in other files did that, and so did the pairing window, for concatenated files.

**Fix.** A response of GNU Wget that names its request is matched only by that ID, and is otherwise `request_missing`. Other writers keep the match by URL, since pywb names records that it has discarded.

**Test.** `TestWgetResponseIsPairedOnlyWithRequestThatItNames` in `crawl/input`.

**Cost.** If a tool has changed the IDs of wget's requests but not the references to them, their responses count as having no request.
