# A paused worker put a blocked page back into the views

**Found by** a model checking a history of requests. A worker was paused before its commit, and another completed a `block`. The late commit made the page live for good, and `verify` failed.

**Cause.** The later run rewrote only the source cell, to the tombstone that was already indexed. The paused run wrote only the indexed version and the views, so the two did not conflict.

**Fix and cost:** [block lists are fenced](bug-views-unblock-loses-pages.md). `verify --repair` corrects a page that was revived.

**Test.** `TestPausedRunCannotRevivePageAfterBlock`.
