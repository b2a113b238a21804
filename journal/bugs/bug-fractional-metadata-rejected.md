# A fraction with an exponent was rejected as a whole number

**Found** as a lead by a model that tested the fixes of crawl input, and reproduced by the test below. `"metadata":1.2345e2` was an `invalid_field`. No release had this bug.

**Cause.** The check matched every number with a positive exponent.

**Fix.** It also requires a whole value.

**Test.** `TestDeclarations` in `crawl/jsonl`.

**Cost.** None.
