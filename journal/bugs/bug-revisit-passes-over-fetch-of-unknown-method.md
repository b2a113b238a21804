# A 304 takes the header of a fetch before one of unknown method

**Status:** open.

**Found by** a model testing [the attempted fix for revisits without a header](bug-headerless-revisit-takes-header-of-post.md), which extended the bug to those until it was undone.

**Symptom.** The request of the latest fetch was in a file that the first ingest lacked. The revisit was committed with the `noindex` of an older fetch, and a rerun with all files only tied with it. The files were synthetic.

**Cause.** The search passes over an original with a missing or ambiguous request as it does over a POST, although a later run may accept it.

**Failed attempt.** The search ended at such a record without a result. The revisit then stayed unresolved even if the older fetch had the same header, or [the record was later than the revisit](bug-later-fetch-leaves-headerless-revisit-unresolved.md). It was undone. The same rule for 304s alone was not tried.

**Test.** `TestRevisitTakesNoHeaderOlderThanFetchOfUnknownMethod` is marked as expected to fail.

**Closed** in v0.6.0 by [exact references](../decisions/exact-warc-references.md).
