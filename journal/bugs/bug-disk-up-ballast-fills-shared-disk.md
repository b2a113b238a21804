# The ballasts of several stores filled their shared disk

**Who found it:** a model testing [the preallocation for a backlog](bug-backlog-stalls-on-externally-filled-disk.md), of which this was a regression.

**How it showed:** `up` on 3 GiB ingested 100,000 pages. The ballasts took 1,776 MiB, and left under 16 MiB free, so an export to that disk failed. Before the preallocation, 1,193 MiB were free.

**Cause:** each store reserved half the reserve of the empty disk, and kept that while its files took the remaining space.

**Fix:** the growth of a store's files comes out of its reservation. That grows again only to a fifth of the space above the headroom, and at most to half the reserve. The ballast's tolerance of a quarter no longer applies to that part.

**Result:** in one run the ballasts took 1,009 MiB, 668 MiB were free, and the export of 548 MiB succeeded.

**Test:** `TestBacklogReservationsLeaveSharedDiskFreeSpace`.

**Cost:** a nearly full disk preallocates less for a backlog. During an ingest and for 10 s after it, other programs still lack the reserved space: a store cannot tell an export from a program that fills the disk.
