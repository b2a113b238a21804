// Package node is what a store and a coordinator have in common: a data
// directory with an identity, a gRPC server and a Raft host.
//
// # Files
//
// IDENTITY is a pb.NodeIdentity as JSON: the format version, the role, the node ID, the cluster ID
// and, if v0.5.0 or earlier has rebuilt the coordinators, their generation. Its field "checksum" is the CRC-32
// (IEEE) of the protobuf encoding of the other fields. A store that has run directory version 6
// also has an unused "incarnation". From version 7 on, the format version is the cluster version,
// and rises only when that is finalized. A directory that has other files and no IDENTITY is
// rejected. During a recovery, a new directory has that file as IDENTITY.pending.
//
// LOST_WRITES is JSON with the path of a log that lacks synced writes, and the kind of evidence. It
// exists until the node has caught up. LOCK is empty, and locked while the node runs. BALLAST
// belongs to package diskspace.
//
// Three files hold a protobuf message, followed by its big-endian CRC-32 (IEEE):
//
//   - STATE is a coordinator's pb.CoordinatorState, as of the last truncation of its log.
//   - INCARNATIONS is a coordinator's pb.PeerIncarnations. It may be missing.
//   - BARRIERS is a store's pb.Barriers: the timestamp limit, the other stores, the coordinators'
//     membership version and log position, and the records of earlier releases' recoveries. It may be missing.
//
// The command "up" keeps a data directory for each node beside its own layout.json and runs.json.
// The latter has a directory ID and the number of runs. A copy of it beside the restart records
// reveals a rollback of the whole directory.
package node
