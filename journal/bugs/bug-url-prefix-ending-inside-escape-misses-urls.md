# A URL prefix that ended inside an escape missed its URLs

**Found by** a model testing the clients.

**Symptom.** `block --url-prefix https://a.com/caf%C` succeeded, and `https://a.com/caf%C3%A9` stayed in the index. The filters of exports, feeds and `revert` missed it too.

**Cause.** Normalization escapes a lone `%`, so the prefix became `/caf%25C`.

**Fix.** `urlnorm.NormalizePrefix`, which every `url_prefix` passes, rejects a prefix that ends in `%` or in `%` and one hexadecimal digit. The error says to complete the escape or to write `%25`.

Keeping the incomplete escape was rejected. The continuations of `/%4` normalize to `/%40`, `/A` to `/O`, and `/%254…`, and no single prefix selects exactly those.

**Tests.** `TestNormalizePrefixRejectsIncompleteEscape`, `TestPrefixThatEndsInsideEscapeIsRejected`.

**Cost.** `/100%` must be written `/100%25`. `blocks` lists an earlier block in that form, which `unblock` accepts.
