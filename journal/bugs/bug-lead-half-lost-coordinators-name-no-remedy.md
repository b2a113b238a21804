# Nothing named the remedy after half of the coordinators lost their disks

**Found** by a model following up a lead from the code.

**Cause.** Empty nodes join half of the addresses, so that a group can double. Nothing noticed that they had replaced voters.

**Fix.** A member without a leader reports when the addresses that are not empty can be no majority, and names the rebuild. The empty nodes repeat that. The manual says "half or more".

**Tests.** `TestCoordinatorsNameRebuildIfHalfOfThemAreEmpty`, with two, four and six.
