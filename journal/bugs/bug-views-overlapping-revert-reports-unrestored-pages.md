# A revert reports another revert's version as restored

**Who found it:** a model testing the views.

**How it showed:** 50 pages counted as restored had the version of another target.

**Cause:** two reverts of one version write the same rank, which was taken as proof of an earlier attempt.

**Fix:** at an equal rank the content decides, and another version counts as `kept`.

**Test:** `TestRevertReportsVersionOfOverlappingRevertAsKept`.

**Cost:** a repeated step reads its pages again.
