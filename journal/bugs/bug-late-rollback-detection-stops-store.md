# A store on an old disk exited after it had passed its start check

**Found** by seed 255 of the simulation on 69d6892b. Nothing was lost.

| Virtual time | Event in shard 9 |
|---|---|
| 12.5 s | The stores are cut off from the coordinators' quorum. |
| 14.04 s | Store 2 wins term 3. Store 3 then acknowledges entry 25, whose registration waits. |
| 14.3 s | Store 3 stops, and returns on a copy that ends at entry 24. |
| 15.1 to 15.3 s | The cut heals. Store 3 passes its check and reads its bounds, before the registration arrives. |
| 16.4 s | It campaigns. The registry now names it as a holder of entry 25, and it exits. |

The log does not show registrations, so their order is inferred. The test forces that order, and gets the same exit without the fix.

**Cause.** The start check sees only registered commits, and a leader can register an acknowledgement of an earlier run at any time. The replica took that for a resumed process.

**Was it unsafe?** No. In that interval the replica granted a pre-vote and campaigned without the entry, but a vote request leaves only after the registry has admitted its candidate. The registry orders the two writes: after the commit it refuses a candidate without the entry, and after a candidacy it refuses the commit. `test/model/model_registry.pml` delays acknowledgements across rollbacks, and checks that.

The forgotten acknowledgement does count, so the entry commits with one copy. That is the state in which a rollback just after the commit leaves it, and no protocol avoids that. If the other copy is then lost, the shard refuses service.

**Fix.** A candidate that is refused for a position of a term within its bounds raises them, and returns to the state *recovered*. It stops campaigning, votes only for a log with the entry, and names the stores that it waits for. As after a start, it exits only if no surviving voter has the entry. A position of a later term than its bounds can only have been acknowledged by this run, so that still shows a resumed process, which exits.

| Option | Why not |
|---|---|
| Register the holders' incarnations, and refuse an earlier one | It brings back a deleted mechanism, and the refused leader needs a new term. |
| End each shard's term when a follower starts | Every restart would cost an election in each of its shards. |
| Hold back the store's other shards, as the start check does | That protects the choice of putting the current directory back. The store has already committed on the copy. |

**Test.** `TestStoreOnOldDiskCatchesUpWithEntryThatIsRegisteredAfterItsStart`. The simulation no longer skips such seeds, and all 300 passed on bcd3a3db.
