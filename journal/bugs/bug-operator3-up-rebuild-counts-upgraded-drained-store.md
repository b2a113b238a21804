# The rebuild of `up` waited for a drained store of an earlier release

**Who found it:** a model testing the operator's tools.

It has the cause, the fix and the tests of [the same wait in a manual rebuild](bug-last2-upgraded-drained-store-not-counted.md): `up` counts every store that has a log.
