# A stalled S3 deletion removes a later file

**Who found it:** a model reading the code.

**How it showed:** a test plays a server that accepts a deletion, loses the response, and executes it after the signature has expired. It removed a later object with equal content.

**Cause:** the server checks the expiry on arrival, and the only condition of a deletion is the entity tag, which depends on the content.

**Why it first seemed that no fix exists:** the client cannot tell a lost request from one that the server will execute at any later time, and cannot cancel it. So a deletion must be unable to match a later object. A probe of the tested MinIO shows that it has no such deletion on an unversioned bucket: it deleted an object despite a wrong `If-Match`, and an upload returned no version ID. That leaves two designs:

- Never delete. A directory then has files of two snapshots after a crash, and keeps those that `--files` omits. See the [alternatives](bug-delayed-s3-deletion-removes-exported-file.md).
- Never write a name again whose deletion got no response. The names of an export are fixed, so one lost response, or a kill during the deletions, would make the prefix unusable for good.

**Failed attempt:** the simplest part of the second design, in which the owner of the lock fails its writes after a deletion without a response. One injected fault then failed a backup in `TestS3ServesAllCommands`, and `TestS3DelayedDeletionKeepsLaterObject` failed too. A rerun would still be exposed, unless the prefix stayed refused, and nothing tells the operator when that may end.

**Fix for exports:** both designs together, each where it costs least. An export overwrites the earlier files with a placeholder, so replacing an export deletes nothing and mixes no snapshots. Only a file that the new export omits is deleted. If that request gets no response, the prefix refuses that one name. [The scheduler's entry](../decisions/scheduler.md#publishing-an-export) has the steps.

**Still open:** a backup deletes and reuses names, under the lock.

**Tests:** `TestS3StalledDeletionRemovesNoLaterFile` and `TestS3ExportsAgreeWithModel`. For backups, `TestS3StalledDeletionKeepsLaterObject` is expected to fail.
