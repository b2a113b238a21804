# Named feeds

**Problem.** A consumer could be down only for the GC retention. Pins are soft state that a running process renews, so none outlives its consumer.

| Where the position is kept | Result |
|---|---|
| A row in the stores, with a soft pin that each gateway renews | Not built. The fence passes it if all gateways are down for 10 s. |
| A command of its own in the coordinators' log | Not built. Applying it would have to be ordered against a fence that the leader has chosen but not yet proposed. |
| The collector's replicated state, beside the fence | Chosen. One mutex orders both, and is held until the state is replicated. |

The cost is that acknowledgements are serialized, with one log entry each, and that each entry has all feeds. That is why there are at most 64.

**Lag** is the collector's elapsed time, as the retention is, so a step of the wall clock expires no feed. A checkpoint has only a timestamp. Its elapsed time and flushed bytes are interpolated between the feed's last position and the collector's samples, which needs no history of a day.

**An expired feed stays** until it is deleted, and `create` refuses it. Otherwise a consumer that creates its feed at each start would skip the lost changes without an error.
