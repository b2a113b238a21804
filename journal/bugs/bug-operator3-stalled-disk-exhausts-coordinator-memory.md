# A coordinator whose fsyncs hang grows beyond `--memory`

**Who found it:** a model testing the operator's tools.

**How it showed:** the fsyncs of the coordinators' leader hung, and it handed over. With `--memory=256MiB` it had 2.6 GiB after 100 s.

**Cause, fix and tests:** those of [the store](bug-operator3-stalled-disk-exhausts-store-memory.md), which runs the same code.
