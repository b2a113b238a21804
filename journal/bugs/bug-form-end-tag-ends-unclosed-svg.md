# `</form>`, and the end tags of table parts outside a table, ended an unclosed svg element

**Found by** a model testing the clients, in a comparison with html5lib. It is a regression of the fix for [an unclosed svg element](bug-unclosed-svg-changes-links.md), and is in no release.

**Symptom.** `<form><svg></form><style/></svg><a href=/1>` had no link.

**Cause.** `closesHTMLAncestor` took each entry of `blockStack` for an open ancestor. In the HTML Standard, `</form>` removes only the form from the stack of open elements, and the start tags of `td`, `th`, `tr` and `caption` are ignored outside a table.

**Fix.** `</form>` never ends SVG. The end tag of a table part does so only if that part is open inside the innermost table.

**Test.** Three cases of `TestExtractLinks`, which fails without the fix.
