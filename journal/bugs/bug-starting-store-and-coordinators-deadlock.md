# A starting store and rebooted coordinators wait for each other

**How it showed:** seed 284 of the simulation allocated no timestamp for 60 s after its faults had healed. Nothing was lost, and a restart of the store would have ended it.

**Cause:** a starting store sent one heartbeat, and then none until it had checked its directory against the commit registry. The coordinators lost power between the two. One of their voters had been wiped, so the others first needed heartbeats from enough stores to meet every quorum, that store included.

**Fix:** the store repeats its heartbeat every 2 s while that check is pending. A start that is not delayed sends no further message.

**Test:** `TestCoordinatorsRebootWhileStartingStoreReadsRegistry`, which times out without the fix.
