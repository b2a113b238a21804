# `up` kept restarting its coordinators on a snapshot

See [bug-up-cannot-accept-lost-writes.md](bug-up-cannot-accept-lost-writes.md).
