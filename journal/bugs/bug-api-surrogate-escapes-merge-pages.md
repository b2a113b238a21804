# URLs with lone surrogates were merged into one page

**Found by** a model testing the clients.

**Symptom.** Python wrote two Latin-1 URLs as `caf\udce9` and `caf\udce8`. Both were committed as `caf%EF%BF%BD`.

**Cause.** The JSON decoders replace a lone surrogate with U+FFFD.

**Fix.** In URLs, hashes and lookups, such an escape is percent-encoded as the byte for which it stands, as invalid UTF-8 in a query is. The Python client does the same in queries.

**Tests.** `TestLoneSurrogatesKeepURLsDistinct`, `test_url_with_surrogate_escapes_keeps_its_bytes`.
