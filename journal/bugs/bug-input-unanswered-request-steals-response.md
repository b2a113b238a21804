# The request of a failed fetch was paired with a later response

**Found** by a model that tested the fixes of crawl input. After a GET without a response, the answer to a later POST of that URL deleted the page, and the answer to the next GET was skipped.

**Cause.** A response took any earlier unmatched request for its URL. That also kept `ingest` from looking for the right request in other files.

**Fix.** An earlier request is only a candidate if the stream's last pair had its response first, or if its date is over a minute away and it is not the adjacent record of a stream that writes requests first. A later request replaces the candidate. If both are close in time, the one that voids more counts. A candidate alone can void a response, but never hides a request in another file.

**Test.** `TestUnansweredRequestIsNotPairedWithLaterFetch`, `TestUnansweredRequestDoesNotHideRequestInAnotherFile`.

**Cost.** A GET within a minute of a failed POST of its URL may be skipped, if no ID pairs it. At the very start of a stream without IDs the order is unknown, and a request of the last minute is still taken.
