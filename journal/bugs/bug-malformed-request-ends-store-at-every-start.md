# A malformed merge step or salvage request ended stores at every start

**Who found it:** a model looking for a request that shows [a handler's panic](bug-handler-panic-ends-store.md).

**How it showed:** a temporary test sent random requests of the internal protocol to a cluster in one process. No released program sends these three:

| Request | Effect |
|---|---|
| `Freeze` without a complete intent | The entry was committed, and a replica panicked when it applied it. |
| `AwaitFreeze` without a right shard | The handler panicked. |
| `Salvage` of a shard without a voter | The shard was stored, and Raft panicked when its replica started. |

**Cause:** the handlers did not validate those fields. Recovering the handler's panic would not have helped the first and the last, which are durable.

**Fix:** all three are rejected before anything is proposed or stored. Afterwards 177,600 random requests of 37 types caused no panic and no exit.

**Cost:** none.

**Tests:** `TestMergeStepWithoutBothShardsIsRejected` and `TestSalvagedShardWithoutVoterIsRejected` panic without the fix.
