# `block --url-prefix https://site/.` deleted the whole site

**Found by** a model testing the views, with a prefix that was meant for `/.git` and `/.env`. A prefix with a fragment did the same.

**Cause.** The prefix was normalized as a complete URL, which drops a final dot segment, final spaces and the fragment. The filters of exports and feeds had the same mistake, and selected too much.

**Fix.** `urlnorm.NormalizePrefix` normalizes the prefix with one letter appended, and removes that letter. It refuses a fragment, which no stored URL has. Every `url_prefix` parameter uses it.

**Tests.** `TestNormalizePrefixKeepsItsEnd` and `TestPrefixBlockMatchesOnlyURLsThatContinueIt`.

**Cost.** A prefix with `#` now gets 400.
