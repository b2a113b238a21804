# A brief cut idled a worker for 5 minutes

**Who found it:** a model reading the assignment of stores.

**How it showed:** in virtual time, one of two workers reached a store on no path. Two minutes after that had ended, it still stood by beside the overloaded other. A cut needs to be reported for only 1.25 s. No answer was wrong.

**Cause:** a link was probed only while it got requests, and a worker without stores sends none. So it could not tell when the cut had ended, and the coordinator waited 5 minutes before it tried that worker again.

**Fix:** a worker probes each store that it has reported until that answers or is declared lost. Each report renews the exclusion, which ends 15 s after the last, [as for a delay](bug-brief-delay-excludes-workers.md). The request's list of delayed stores became unnecessary. A shorter exclusion alone would give stores every 15 s to a worker that cannot commit.

**Test:** `TestCutOffWorkerIsExcludedUntilSoonAfterCut` fails without either part.

**Cost:** while a store is down, each worker that has noticed sends it a direct probe and one through a peer every 2 to 3 s, also after it has given up its stores. Workers that have never been active send none.
