# Stores of one machine held several replicas of a shard

**Found** by a model reading the flags. Six stores on three hosts then showed it.

**Cause.** A store without `--failure-domain` was a domain of its own.

**Fix.** For placement, such stores share the domain of the host in their advertised address, unless the whole cluster is on one host. The leader derives that, so no format changes, and existing shards move by themselves. `maintenance` still takes a store's name.

Containers with their own addresses on one machine still need the flag. The kernel's boot ID would find those, but changes at each reboot, and stores of v0.4.0 do not send it.

**Cost.** Replicas move after the upgrade. With two or three unequal hosts, the smallest limits the capacity.

**Tests.** `TestReplicasGoToDifferentHostsByDefault`, `TestStoresKeepTheirDomainsOnOneHostOrWithFlag`.
