# In XHTML, a CDATA section that contains its own start can hide links

**Found by** a model testing [the fix for unterminated sections](bug-input-xhtml-comment-marker-in-script-hides-page.md), which caused it. v0.4.0 is right on this synthetic page.

**Symptom.** A script's CDATA section has the strings `"<!--"` and `"<![CDATA["`, and a later script has `count-->0`. The links between them are lost. So are those after an unterminated `<!--` in a page that is not well-formed, if such a `-->` follows before any comment.

**Cause.** The section counts as unterminated, so its `<!--` starts a comment.

**Status.** Open, and no fix was tried. The earlier fix stays, since its bug needed only an ordinary comment later in the page. A section could count as unterminated only if the element's end tag also precedes the next start.

**Test.** `TestCDATAOfXHTMLMayContainItsStart` is marked as expected to fail.

**Fixed** in v0.6.0. The reader guessed for each section whether it was terminated. It now has no rule of its own: a well-formed page has the scripts of XML, and any other those of HTML. `encoding/xml` decides, once for a page, and only if the two readings differ. A comment that is well-formed and spans two scripts hides the links between them in browsers too. The tests are `TestCDATAOfXHTMLMayContainItsStart` and `TestUnterminatedCommentInScriptOfXHTMLHidesNoLink`.
