# An object that was cut in its indentation took the next line with it

**Found** by a model that cut random files. The valid line after the cut became part of the rejected object.

**Cause.** The reader saw an indented line, and called a function that skips blank lines. It got the next line, which was not indented.

**Fix.** That function reads exactly one line, and only the search for the start of a record skips blank ones.

**Test.** `TestObjectThatIsCutInItsIndentationCostsNoOtherLine` in `crawl/jsonl`.

**Cost.** Records are counted differently, so the entries of earlier checkpoints are ignored and their files are read again.
