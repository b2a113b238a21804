# Over TLS and a slow link, the Python client never sent a large page in parts

**Found by** a model testing the clients, with a page of 16 MiB at 2 Mbit/s through an nginx that terminates TLS.

**Symptom.** Every call failed with `unreachable`.

**Cause.** nginx answers 413 at once, and closes the connection after its `lingering_time` of 30 s. urllib3 reads a response only after writing the body, and does not ignore a failed TLS write. The client used parts only after it had read a 413.

**Fix.** After `unreachable` too, the remaining attempts of a call send a body above `MAX_REQUEST_BYTES` in parts. The first attempt is unchanged, since a gateway without a proxy needs no parts.

**Test.** `test_page_is_sent_in_parts_if_413_of_proxy_is_lost`, which fails without the fix.

**The Go transport is not affected.** net/http reads the response while it writes. With the same page, link and nginx, `cutwater ingest` got one 413 and committed after 68 s.

**Cost.** Each such call still spends up to 30 s on its first attempt.
