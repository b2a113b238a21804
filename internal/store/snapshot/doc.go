// Package snapshot copies a replica to another store, which fetches only the files that it lacks.
//
// Each pass fetches the sections that the leader now uses and the receiver lacks. The leader keeps
// no log and no replaced files for those passes, and postpones the shard's collections unless its
// disk is low. Once the passes stop shrinking, the leader flushes, fixes a log position, and sends
// the rest.
//
// A lagging replica keeps its old files until the installation, unless its disk has space for only
// one copy. It can still vote afterwards, since the coordinators have its recovery bounds. A
// replica whose log has a split applies it before it accepts a snapshot.
package snapshot
