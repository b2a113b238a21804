// Package replication tests Raft replication, the timestamp oracle, disk failures
// and shard operations on in-process clusters. Faults are injected through gRPC
// interceptors, the file system and the clock.
package replication
