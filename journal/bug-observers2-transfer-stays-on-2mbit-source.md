# A transfer stays on a source that sends 2 Mbit/s

**Who found it:** a model testing the last fixes.

**How it showed:** `drain` still waited after 90 and 121 s; at 755fa62 it ended after 30 to 35 s.

**Cause:** [a source yields](bug-disks2-transfer-stays-on-slow-source.md) only if a chunk of about 256 KiB takes 2 s.

**Fix:** none was built; the bug is **open**, as `transfer-stays-on-steady-slow-source`. A fixed minimum rate would restart transfers at each election on a network that is slow everywhere. Comparing with the source's own earlier rate is untried. Resumable transfers stay, since without them a repair under repeated faults never ends.

**Test:** `TestSourceThatHasBecomeSteadilySlowYields`, which is expected to fail.

**Cost:** none.
