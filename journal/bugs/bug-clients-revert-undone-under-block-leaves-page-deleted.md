# A revert that is undone under a block leaves the page deleted

**Who found it:** a model testing the clients.

**How it showed:** the second revert reported nothing, and after `unblock` the page's record was `unchanged`.

**Cause:** any version with the fetch time and revision of a block's tombstone counted as equal to it, also the `reverted` tombstone.

**Fix:** `revert` [compares digests](bug-second-revert-under-block-revokes-no-parse.md), and a deletion for another reason never equals a block's tombstone.

**Test:** `TestRevertIsUndoneUnderBlock`.

**Cost:** none.
