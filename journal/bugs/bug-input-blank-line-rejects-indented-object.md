# An indented object with an empty line was rejected

**Found by** a model testing crawl input.

**Symptom.** Ruby's `JSON.pretty_generate` output gave 13 rejections and no page.

**Cause.** An empty line ended the object.

**Fix.** It continues the object.

**Tests.** `TestIndentedObjectMayHaveEmptyLines`.
