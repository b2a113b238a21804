# A token with a recomputed checksum read a future snapshot

**Found by** a model testing tokens.

**Symptom.** `count` gave two answers at one snapshot, and a rejected `feed ack` left its checkpoint in the feed.

**Cause.** A token's checksum was taken as proof that its timestamp had been allocated. A feed's position was stored before its check.

**Fix.** `CheckToken`, which every use of a token passes, requires the timestamp to be allocated. The first version asked only the oracle, which failed `TestQueryWithTokenNeedsNoCoordinator`. If the oracle does not answer in a second, the [timestamps that the stores know](bug-stage-cursor-needs-coordinators.md) serve as proof. A feed stores a position after all checks.

**Tests.** `TestTokenAboveTheOracleIsRejectedWithoutEffect`.

**Cost.** A token above the client's last timestamp costs one allocation, or one second while the coordinators are down.
