# A flipped bit in `IDENTITY` made a store panic

**Found by** a model testing storage. The store registered under the damaged ID, and then panicked in Raft.

**Cause.** The file had no checksum, and nothing checked that a stored membership includes the node.

**Fix.** The file has a checksum, which is verified before the node contacts any other. A file of an earlier release gets one at the upgrade. If it was damaged before that, `NewGroup` returns an error that names it.

**Tests.** `TestFlippedBitInIdentityChangesNoValue` and `TestGroupWhoseMembershipLacksTheNodeIsRefused`.

**Cost.** The file can no longer be edited by hand.
