# After a gateway restart, concurrent Python calls with large pages failed with 429

**Found by** a model testing the fix of `python-slow-tls-upload-never-uses-parts`, which caused it. No release has it.

**Symptom.** After a restart of 3 s, without a proxy, 13 of 16 concurrent calls with pages of 16 MiB failed after 70 s.

**Cause.** Any `unreachable` made a call use parts for all its remaining attempts. A gateway holds only 64 MiB of parts, and each attempt computes a CRC-32C in Python, so the calls used up their retry timeout.

**Fix.** A failure to connect cannot hide a 413, and no longer selects parts. After a broken connection, parts are only a guess: if they get 429 and the call has read no 413, it sends the whole body again at once.

**Tests.** `test_refused_connection_does_not_select_parts` and `test_whole_body_is_sent_again_if_parts_get_429_without_413` fail without the fix. `test_parts_are_sent_again_if_they_get_429_after_413` covers the new risk.

**Cost.** Behind a proxy whose 413 is lost, each 429 costs another attempt with the whole body.
