# Model checking the protocol

## Problem

The protocol departs from Percolator in ways that no published proof covers: secondaries keep no rollback record, an owner may roll its secondaries back directly, counter deltas skip the conflict check and can be locked again after their commit, readers ignore some locks, and a skipped observer run clears notifications. Fault tests sample these interleavings; a model can enumerate them. The models are in `test/model/`.

## Result

No violation in six exhaustive searches with 14.6 million states in all. Each of 24 mutants violates the property named for it.

The models make four obligations explicit that are easy to break in code:

- **A shard reads its stable timestamp before its oldest notification**, or both under one mutex. In the other order, a commit and a stable round fit between the two reads, and W passes an unprocessed change (`NOTIFICATIONS_BEFORE_STABLE`). For the same reason a notification must be visible before its lock stops bounding the stable timestamp.
- **A skipped run clears only up to the ack's value.** The first design let it clear up to its own start timestamp. Its N dates from the claim, so that loses a change committed between the claim and the start (`SKIP_CLEARS_TO_START`).
- **A delta can be written below a published stable timestamp**: a duplicate prewrite locks it again after the commit, and it is rolled forward. That is harmless only because it rewrites the same key, so the property says that no *new* version appears. Anything that counts writes instead of keys sees the delta twice (`DELTA_WITHOUT_COMMIT_KEY`).
- **The primary checks the outcome record at prewrite as well as at commit.** The check at commit is enough to decide correctly. Without the one at prewrite, a primary lock outlives the decision and nothing releases it (`NO_OUTCOME_CHECK_AT_PREWRITE`).

## Keeping the state space small

- There are no channels. "Sent" is a flag that stays set, so a request can arrive any number of times, at any time, at no cost in states.
- There is no crash transition. Safety is checked in every state, and no process has to move.
- There are no resolver processes. An outcome is final, so what any resolver has learned is one flag per transaction.
- One reader reads one row at any allocated timestamp, and its result is compared with the outcomes in every later state. That implies that reads of several rows agree.

## What was tried

| Attempt | Outcome |
|---|---|
| Watermark model in which runs write the ack and a counter | Stopped unfinished after 11 million states and 40 s |
| The same with runs that write only the ack | 4.6 million states, 16 s. Kept; the model without a watermark keeps the counter |
| Exactly-once model with two runs, then three | 176,400 states, then 7.7 million in 28 s. Kept three |
| `-DSFH -DNOCOMP` | Watermark search from 15.1 s to 11.3 s, one run each. Both keep the search exact |
| Watermark mutants with two runs | Depth-first search reached one violation only after 67 s at `-O0`; the script took 132 s on two hardware threads |
| Breadth-first search for mutants | Spin refuses it for models with `hidden` variables |
| Reversed process order (`pan -P1`) | Stored one state and ended. The script now rejects a passing search of 10,000 states or fewer |
| Watermark mutants with one run | All four still fail; the script takes 42 s on two cores |

Partial order reduction is off, since every step touches shared state.
