# A backup altered an observer's name that was not UTF-8

**Found by** a model testing the operator's tools.

**Symptom.** The restored observer had another name and no notifications. If the name grew past 32 bytes, each restore failed at its last step and left the cluster closed.

**Cause.** JSON replaced each invalid byte by U+FFFD.

**Fix.** Such a name is also written as `name_base64`. That backup has format version 3, so that the previous release refuses it; others keep their version. A manifest whose name is too long is refused before the cluster closes. Refusing such names at registration was rejected, since it would stop programs that work.

**Tests.** `TestRestoreKeepsObserverNameThatIsNotUTF8`, `TestManifestWithAlteredObserverNameIsRefusedUntilItHasItsBytes`.
