# A rebuild of the coordinators never ended while the stores ran aba2d07

**Who found it:** a model testing a rolling upgrade.

**How it showed:** with new coordinators and old stores, `--rebuild-from` did not end, and its log recommended accepting a loss that had not happened.

**Cause:** [a rebuild now waits](bug-rebuild-empties-commit-registry.md) for each leader to register its commit again, which only a new store does. That change had kept protocol version 4.

**Fix:** protocol version 5 refuses version 4. Ending the rebuild without an old store's registration was rejected, since it would bring the loss back for that store.

**Test:** `TestPeerWithoutRenewedRegistrationsIsRefused` in `internal/network/rpc`.

**Cost:** the upgrade from aba2d07 cannot roll, and Go programs must be rebuilt.
