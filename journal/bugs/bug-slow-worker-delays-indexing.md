# A worker without CPU delays indexing

**Who found it:** a model injecting faults.

**How it showed:** the lag reached 22 s while five workers stood by.

**Cause:** the worker still renews its lease and its claims, and the assignment table excluded only workers that are cut off.

**Fix, for its stores:** a worker reports that it is starved if a timer was 25 ms late while its process used under a tenth of a core. Slow runs would not tell it from an expensive observer, nor late timers alone from a worker that saturates its own cores. After such reports for 1.25 s it stands by like a cut-off worker, if another can serve. A coordinator of v0.4.0 ignores the field.

On six local stores at 500 changes a second, signals let the active one of three workers run for about 1% of 40 s. In one run each, freshness was 10 to 16 s throughout before the fix, and at most 3.3 s with it. Its stores moved after 2 s.

**Cost:** if all workers are starved, the stores move between them a few times. With every node starved, the peak lag was 45 s with and without the fix.

**Fix, for its runs:** the coordinator tells a worker that it is excluded. The worker then cancels its runs and stops renewing their claims, so the rows are offered again within 2 s.

**Limits:** a worker that is slow but gets a tenth of a core, or prompt timers, is relieved only by its backlog. Offering late rows to a second worker was not built, since it would double the work of an overloaded cluster.

**Tests:** `TestStarvedWorkerStandsByIfAnotherCanServe` and `TestWorkerIsStarvedOnlyWithLateTimersAndLittleCPU`. No timer is late in virtual time, so only the runs above cover their connection. `TestStandbyWorkerTakesOverFromSlowWorker` marks the reports as starved, and fails if the runs of 20 s keep their rows.
