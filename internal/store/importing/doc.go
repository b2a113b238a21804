// Package importing writes the rows of restores and initial loads. A shard's leader joins concurrent
// requests into a group, and builds run files from it. Once a quorum has staged those, one log entry
// installs them. A group that is too small for a file is written to the log instead.
//
// A replica that lacks the staged files fetches them when it applies that entry. If its peers have
// merged them, it restarts from a peer's checkpoint, and keeps its log. A replica that skips a
// pending split, in that way or by a snapshot, installs the right shard together with the left.
// Nothing is collected until the import has finished.
package importing
