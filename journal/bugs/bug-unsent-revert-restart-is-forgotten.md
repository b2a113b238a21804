# The rerun of an unsent `revert --restart` reverts nothing

**Who found it:** a model testing the operator's tools.

**How it shows:** a revert has completed. A later `revert --restart` with the same target is killed before its first request. The rerun without `--restart` exits with 0 and prints the earlier totals. Only stderr and `already_complete` say so.

**Cause:** the cluster has received nothing. It sees the same requests as when a revert was killed after its last step, good crawls followed, and the command is repeated. That rerun must change nothing.

**Failed attempt:** failing if the revert is already complete. The marked test then passed, and `TestRevertRestoresTheViewsAndRevokesTheBadCrawl` failed: released versions exit with 0 there, and a retry loop would never end.

**Not built:** a local record of the restart does not cover a kill before it is written, or a rerun on another machine. A restart ID chosen by the operator, like `expire --run-id`, would make one command safe to repeat. The API has it already, but it leaves plain `--restart` unchanged.

**Open. No fix exists for these command lines.** A command that is killed before its first instruction leaves nothing on any machine. The state and the rerun are then those of a history without that command, in which the rerun must change nothing and exit with 0. The guide says to compare `began at`.

**Test:** `TestRerunOfUnsentRestartRevertsOrFails`, marked as expected to fail.
