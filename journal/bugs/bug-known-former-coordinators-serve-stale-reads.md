# Former coordinators gave stale timestamps after a rebuild

**Found by** a model testing the known limits. A gateway still had the former addresses, and the former group returned, reached no store and had clocks 5 s behind. `wait` succeeded there, and a fresh count missed a page.

**Cause.** A leader that reached no store allocated all the same. Once its clock had passed the start of the new history, the stores accepted its timestamps.

**Fix.** A former group cannot raise its [timestamp limit](bug-known-rebuild-timestamps-go-back.md), so all its timestamps precede the new history, at which the stores refuse reads. A process refuses timestamps below a history start that it knows, and requests now carry that start to the stores, as responses already did to clients. A new leader also allocates nothing until one store has answered.

**Test.** `TestFormerCoordinatorGivesNoStaleSnapshot`, for a former leader that has never heard from a store and for one that was cut off later.

**Cost.** A leader that is elected while all stores are down gives no timestamp. A former leader that has run through the rebuild can still give a client a timestamp at which nothing can be read or committed.
