# A backlog beyond the disk reserve stalls `wait`

**Who found it:** a model reading [the design of the reserve](../decisions/disk-reserve.md).

**How it shows:** exhausted disks refuse the runs of accepted rows, so the watermark stops. `wait` times out and names the cause. With space the backlog is processed, and nothing is lost.

**Cause:** admission reserves no space for the runs of a write. A store cannot know their size, which the observer's code decides.

**Weighed:** admitting the runs would take [the space for deletions](bug-exhausted-disk-refuses-deletions.md), which are a way out. Failing `wait` at once would fail it also where garbage collection or a move is about to free space.

**Test:** `TestAcceptedBacklogIsProcessedWithoutAddedDiskSpace`, marked as expected to fail. It sets the free space instead of filling the disks.

**Closed later** by [the admission controller](../decisions/admission.md). A backlog now counts with eight times its size, and the test fills a simulated disk.
