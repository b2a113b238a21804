# With nine stores, cut links are never rerouted through a coordinator

**Who found it:** a model testing large clusters.

**How it showed:** with all links between stores cut, no shard was available, although every store reached the coordinators.

**Cause:** each search chose among the stores at random, ahead of all coordinators, and forgot which had failed.

**Fix:** the first search includes a coordinator. Later ones try a peer that forwards another link, or else alternate between coordinators and stores, those with the fewest attempts first.

**Test:** `TestSearchesReachTheOnlyPeerThatCanForward`.

**Cost:** the number of tunnels for a node that is down is unchanged, but half of them now go to coordinators.
