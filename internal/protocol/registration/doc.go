// Package registration has the rules by which shards and clients join the registrations and
// removals of observers. It does no I/O.
//
// Every shard has every registration, and the last removal of each name. Each call has a timestamp.
// A removal ends the earlier registrations, and the others count as one, with the earliest
// timestamp. Merges, backups and recoveries join the shards' states by these rules, so the
// order in which calls arrive does not matter. A shard also keeps the timestamp of the latest call,
// and ignores a removal that this has overtaken.
package registration
