# A block in `noscript` closes the enclosing `p`, so a later `svg` stays open

**Found by** a model testing [the fix for elements left open in `noscript`](bug-input-element-left-open-in-noscript-keeps-svg-open.md). v0.4.0, which had no stack of open elements, is right on this synthetic page.

**Symptom.** In `<p><span><noscript><p>Enable scripts</p></noscript><svg></span><script>"<a href=/script>"</script>`, the string becomes a link, as in a browser without scripts.

**Cause.** The inner `<p>` closes the outer one with the `span`, so `</span>` does not end the unclosed `svg`.

**Status.** Open, and no fix was tried. The `noscript` entry could end every scope, and be a marker among the formatting elements.

**Test.** `TestBlockInNoscriptClosesNoEnclosingElement` is marked as expected to fail.

**Closed** in v0.6.0 by [the library's tree](../decisions/html-tree-from-library.md).
