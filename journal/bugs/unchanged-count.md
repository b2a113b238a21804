# The count of unchanged pages

`TestPartitionsSendEachChangeOnce` once counted 399 of 400 changes, with correct views. Its workload has only new pages, so none can be overtaken.

The gateway gives a transaction at least a second, and retries its pages after that. If the commit had taken effect, the retry found each version stored and reported it as `unchanged`, which the benchmark subtracts.

Stopping the test process for 1.1 s every 0.1 to 0.3 s reproduced it: 4 of 25 completed runs counted 308 to 397 changes. `WritePages` now says which pages an undetermined commit had, and the gateway counts those as written. With the same stalls, 32 of 32 runs passed.

The count can still err if such a commit failed and another gateway stored a winning version before the retry. Resolving the commit's outcome would cost a request, for a figure that no view depends on.
