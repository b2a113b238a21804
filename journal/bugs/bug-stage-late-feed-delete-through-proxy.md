# A late feed delete from a load balancer removed a new feed

**Found by** a model testing [the fix of the same loss behind the gateway](bug-record-late-feed-delete-removes-new-feed.md).

**Symptom.** nginx repeated a delayed deletion on a second gateway. After `feed create` had returned, the first copy arrived and removed the new feed.

**Cause.** The gateway allocated the call's timestamp, so each copy of the HTTP request got a new one.

**Fix.** The Go and Python clients take `call_timestamp` from the list of feeds, and send it in a header of each creation, acknowledgement and deletion. A gateway refuses one from the future, which would block all creations. Only the client repeats a creation that a deletion has superseded, since the gateway cannot know whether its caller still waits.

**Tests.** `TestLateCopyOfFeedRequestChangesNothing`, `TestFeedCreationIsRepeatedAfterConcurrentDeletion`, and `test_late_copy_of_deletion_keeps_new_feed` in Python.

**Cost.** One more request for each change of a feed. A request without the header, or through a gateway of v0.4.0, is ordered at its arrival as before.
