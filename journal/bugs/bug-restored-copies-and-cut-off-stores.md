# Restored copies, restored memory, and stores that were only cut off

**Found by** a model reading the documented limits. Each case was then reproduced by a test.

## A copied restart record

A record and a disk that were copied together from a stopped store were a valid proof after any later run, because a run with a proof kept its incarnation.

**Fix.** A store registers a new incarnation at every start. The record holds both values meanwhile, so a kill keeps the proof.

## `declare-lost` after a restore

A restored store excused a lost one, although the two had been a quorum.

**Fix.** A store also keeps its incarnation in `IDENTITY`. If the coordinators hold a greater one, the directory has missed a run, on any machine and after any reboot. That, or a mismatch with the restart record, is [evidence of lost writes](bug-known-log-tail-loss-is-silent.md), and the store then exits instead of excusing the other.

## `recover-shards` during a partition

Two stores that were cut off from the coordinators kept their quorum. A client that still reached them committed there after the recovery, and the commit was lost.

**Fix.** No test can tell a partition from a death, so the fence must hold either way. It precedes the new history, which every later timestamp carries. A process that learns of a history now reads the list of stores before its next request, and sends none to a fenced store.

**Tests.** `TestSoleReplicaWithLostWritesServesOnlyInNewHistory`, `TestStoreWithLostWritesExcusesNoLostStore`, `TestClientCommitsNothingOnStoresThatRecoveryHasFenced`.

**Cost.** Each start of a store takes one more write by the coordinators and one of `IDENTITY`. Each process makes one lookup for each new history.

## What this left open

A snapshot with memory of a node's latest run, and `declare-lost` after a reboot on a copy of that run, were taken to be indistinguishable from plain faults. That holds only among the replicas: see [commit-registry.md](../decisions/commit-registry.md). Coordinators keep their incarnation across runs with a proof: they have several witnesses, of which a short run reaches only some, so renewing it would cost the next run its proof.
