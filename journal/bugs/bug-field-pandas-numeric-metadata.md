# pandas silently changed metadata of digits

**Found** by a model that tried the faults that other crawl tools have reported in public. `"007"` was stored as `7.0`.

**Cause.** pandas converts the column to floats, and any number was valid metadata.

**Fix.** A whole number in floating point is rejected, with the advice `dtype=False`. If no row lacks the value, pandas writes `7`, the same JSON as valid numeric metadata, so that has no fix short of refusing all numbers. The docs name it.

**Test.** `TestDeclarations`.

**Cost.** A program that writes `1.0` as metadata must write a string.
