# `verify --replicas` compared only one of two stores with one name

**Who found it:** a model testing the operator's tools, from the code.

**How it showed:** a test with two stores of one name got two checksums for three replicas. If the one that differed was overwritten, the comparison passed.

**Cause:** the checksums were keyed by store name, which need not be unique.

**Fix:** namesakes in a shard are keyed by ID.

**Test:** `TestComparisonReportsEachOfTwoStoresWithOneName`.

**Cost:** none.
