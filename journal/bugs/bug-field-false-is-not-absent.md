# `false` rejected a line although the docs say that it means absent

**Found** by a model that tried the faults that other crawl tools have reported in public.

**Cause.** Only boolean fields took it so.

**Fix.** Every field does, in link objects too.

**Test.** `TestDeclarations`.

**Cost.** `"metadata":false` is no longer stored as the string `false`.
