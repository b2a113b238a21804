// Package raft tests log replication, and the reads and writes of deposed leaders.
package raft
