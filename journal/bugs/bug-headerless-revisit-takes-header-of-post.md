# A revisit without an HTTP header takes the header of a response to a POST

**Status:** open.

**Found by** a model fixing [the same bug for a 304](bug-not-modified-takes-header-of-post-revisit.md).

**Symptom.** A GET returned a page. A later POST returned the same body with `X-Robots-Tag: noindex`, and was skipped. Then an identical-payload revisit of a GET, with an empty block, made the page `noindex`. The files were synthetic, and ingested into a real cluster.

**Cause.** `canHaveOriginal` lets an equal digest override a request that invalidates the candidate, except for a 304. But every revisit without a status of its own takes the candidate's header.

**Failed attempts.** Both are undone.

| Attempt | Result |
|---|---|
| Refuse an invalidated candidate, and then try the earlier responses of the URL with that digest | The revisit took [the header of another URL](bug-headerless-revisit-takes-noindex-of-other-url.md), or [of an older fetch](bug-revisit-passes-over-fetch-of-unknown-method.md). |
| Also take no other URL after a refusal, and end the search at a fetch of unknown method | [A later fetch left the revisit unresolved](bug-later-fetch-leaves-headerless-revisit-unresolved.md), in intact input too. |

The keys with a digest select only their latest record. A fix needs the latest one that is a GET, which is known only after all requests are paired.

**Test.** `TestHeaderlessRevisitTakesNoHeaderOfPOST` is marked as expected to fail.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
