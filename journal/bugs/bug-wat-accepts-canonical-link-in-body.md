# WAT input accepts a canonical link in the body

**Found by** a model testing the clients, in a comparison of WARC files with their WAT files from webarchive-commons 3.0.0.

**Symptom.** A `<link rel="canonical">` after the `body` tag is ignored in a WARC record, and sets `declared_canonical_url` in its WAT record.

**Cause.** The reader takes canonical links only from the record's `Head.Link`. The generator lists the `link` elements of the body there too.

**Verdict.** No fix is possible: an entry has the element's attributes and no position, and ignoring all entries would lose every canonical link of the head. The input reference lists it among the differences of WAT. WARC files give the exact result.
