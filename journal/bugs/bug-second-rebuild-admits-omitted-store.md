# A second rebuild admits the store that the first omitted

**Who found it:** a model testing the [fences of unnamed stores](bug-fence-unnamed-store-erases-commits-after-rebuild.md).

**How it showed:** three stores ran on copies that preceded a fourth, and the coordinators were rebuilt with `--rebuild-store-count=3`. The fourth stayed down until a second rebuild, at which it was counted and started, as the manual requires. It erased all 40 links that were confirmed between the rebuilds, and restored the 800 of the lost history. No node exited. This showed in 2 of 2 runs on real processes, and in 1 of 1 with v0.4.0.

**Cause:** the fence of an omitted store is recorded only at its first heartbeat, and `hasMissedRebuild` in `internal/coordinator/directory/registration.go` requires a complete rebuild. An unfinished one admits the store, although its generation precedes the first rebuild and no store of that rebuild names it.

**Open.** No fix was attempted. To try: store the generation of the last complete rebuild in `BARRIERS`. During a rebuild, fence a store whose generation is below the greatest such value, unless a store with that value names it. Withhold the directory from it until the survey has decided. The new field needs a cluster version gate.

**Workaround:** after a rebuild, empty the directory of each omitted store. Starting it once also records its fence, but leaves [another bug](bug-fenced-store-bars-current-stores-in-second-rebuild.md) possible.

**Test:** `TestSecondRebuildFencesOmittedStores`, marked as expected to fail. It checks that the store is not admitted, not the loss itself, and isolates its replica so that no election affects the result. If the omitted stores start once between the rebuilds, the check passes.
