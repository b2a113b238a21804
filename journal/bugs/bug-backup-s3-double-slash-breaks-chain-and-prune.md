# Two slashes in an S3 prefix break chains and prune

**Who found it:** a model testing backups.

**How it showed:** `restore` did not find the base of an increment, and `prune` never ended.

**Cause:** references cleaned keys as paths, and the subdirectory with an empty name was its own parent.

**Fix:** keys keep their empty segments. A reference is a URL unless the relative form leads back to its target. A reference of v0.4.0 is tried with the segments kept, and then cleaned, so its chains open too.

**Test:** `TestKeysKeepTheirEmptySegments`.

**Cost:** none.
