# Checking each decision of a collection

## Problem

Followers install the leader's collections, and compared only a sample of their rows. One wrong drop, sum or expansion could reach all replicas.

## Options

| Option | Decision |
|---|---|
| Each follower filters the input and the output | Kept as the fallback. It decodes both on two replicas, which costs more than the collection. |
| Hash all that is readable, in the input and in the output | Not built: two more hashes of each entry. |
| **Hash only what is hidden or not in canonical form** | Chosen. The digests of all entries are known, from the runs and from reading the new file back, so the readable part is a difference. It replaces the digest of what the filter had removed. The two state machines take about 50 ns an entry, 8% of a collection of links. |

The state machine follows the rules of reads, and shares no state with the filter. A patch counts as its expanded version, and a counter as one rollup.

Both get the same safe point and runs, so followers check those. The input must have the digest of their own runs. The safe point must not exceed the one that they have stored, nor the one that they had stored before any flush that the collection has not read. Otherwise they compare all keys, as they do after a pruning.

## What failed

- The first digest was the set of readable versions. A test that drops each output entry in turn found that it missed a lost tombstone in front of a version that a copy refers to. Such a version now counts differently.
- On 30 stores, followers spent 4% of the stores' CPU on full comparisons. By the code, a lagging one took the adopted changes of neighboring partitions for new ones, and a new leader listed no changes. Followers now record what they adopt. On six stores, five full comparisons then remained beside about 140 collections. A shard's split or merge still loses the changes of one side.

## Not covered

A rule that is wrong in both the filter and the state machine.
