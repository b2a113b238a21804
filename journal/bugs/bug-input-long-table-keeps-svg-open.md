# In a long table without `</tr>`, `</td>` did not end an unclosed svg element

**Found by** a model comparing the fix of `form-end-tag-ends-unclosed-svg` with html5lib. It is a regression of that fix.

**Symptom.** After 600 rows without their optional end tags, a cell had an unclosed `svg`. A link in the text of a later script was indexed.

**Cause.** `blockStack` kept every such row, so the table lay beyond `maxBlockSearchDepth`, and the cell counted as one outside a table.

**Fix.** `<tr>` ends the open row of the innermost table, as `</tr>` would, and with it any unclosed link in that row.

**Test.** `TestRowWithoutEndTagEndsAtNextRow`, which fails without the fix.
