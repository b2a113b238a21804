# `block` waits on an exhausted disk with a backlog

**Open.** A model testing full disks found it, with [the same hang of `expire`](bug-disks-expire-hangs-on-exhausted-disk.md).

**Symptom.** While exhausted disks refuse to index a page, `block` neither returns nor deletes anything.

**Cause.** The sweep waits for the watermark before its first batch, to limit its notifications, and before it completes. The refused page holds the watermark back.

**Fix.** None was tried. The fix of `expire` does not carry over: the sweep must also cover the pages that are not indexed yet, and it rewrites the pages that link to blocked URLs, which takes space.

**Test.** `TestBlockFinishesBesideBacklogOfExhaustedDisk`, expected to fail.
