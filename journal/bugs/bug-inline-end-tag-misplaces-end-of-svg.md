# The end tag of an inline element can misplace the end of an svg element

**Found by** a model fixing [the same bug for blocks](bug-unclosed-svg-changes-links.md).

**Symptom.** `<label><svg></label><script>"<a href=/1>"</script>` has a link, and `<svg></span><style/></svg><a href=/1>` has none. A browser finds the opposite.

**Cause.** An end tag closes an unclosed `svg` if its element is open. The extractor records only the open blocks, and assumes that the common inline elements are open and that no others are.

**Open.** No fix was implemented. An exact one needs the HTML Standard's stack of open elements, with its scopes and its reopened formatting elements, for every tag of every page. Either constant assumption fails one of the two cases above.

**Test.** `TestInlineEndTagEndsSVGOnlyIfItsElementIsOpen` is marked as expected to fail.
