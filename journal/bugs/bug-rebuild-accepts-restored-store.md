# Rebuilt coordinators accepted a store on an old copy

**Found by** a model reading the rules of the membership registry. `TestRebuiltCoordinatorsRefuseRolledBackSoleVoter` showed it: a copy from when the store was the only voter reached the new group first, elected itself, and served its old rows.

**Cause.** The new group's registry is empty, and confirmed the first membership that it was shown. The rebuild then waited only for the members of that membership.

**Fix.** A rebuild starts with a *survey*. The leader asks every store that any list, record or registered descriptor names for its replicas, and registers them all. Until each has answered or is declared lost, `RegisterShards` and `FenceStores` wait. So an old copy neither elects itself, which would make its log diverge, nor becomes the source of `recover-shards`.

A copy does not name the stores that joined after it. It and the new group then hold exactly what they would hold if a cluster without those stores had lost power, so no rule on disks tells the two apart. So the rebuild waits for `--rebuild-store-count`, and then for that many stores with data.

| Option | Verdict |
|---|---|
| Only delay the timestamps | The copy still elects itself and commits an entry of its own. `TestOldCopyElectsNoLeaderDuringRebuild` covers that. |
| The ordinary restart proof | It needs the incarnations, which were lost. The copy would also gain it at its second start. |
| Require the count only if a quorum cannot prove its list of stores by a hash in the restart record | Built, and [removed](bug-rebuild-without-count-misses-unnamed-store.md). |

**Tests.** The one above, `TestRebuildWaitsForStoresThatOldCopyDoesNotName`, `TestOldCopyElectsNoLeaderDuringRebuild`, `TestNoShardIsRecoveredBeforeSurveyIsComplete`, `TestStoreCountOfFollowerBindsRebuild`.

**Cost.** A rebuild needs one more flag. The coordinators' leader must reach each store.
