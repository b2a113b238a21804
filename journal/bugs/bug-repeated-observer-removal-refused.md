# `remove-observer` fails after it has removed the observer

**Who found it:** the simulation's scenario `remove_observer`, in 11 of 200 seeds.

**How it showed:** the command exited with 1 and "no registered observer", although it had just removed that observer.

**Cause:** the gateway was killed, or answered 503, after the removal had reached every shard. The command repeated its request, and the gateway refused a name that no shard had.

**Fix:** the gateway accepts a name whose removal a shard has recorded. A name that was never registered is still refused. Ignoring the refusal in the command's retries would have hidden a misspelled name, and not helped other HTTP clients.

**Test:** `TestRemovalOfObserverIsSafeToRepeat`.

**Cost:** one more request to each shard, for a name that is not registered.
