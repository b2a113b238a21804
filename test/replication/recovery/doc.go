// Package recovery tests the recovery from a lost quorum of a shard or of the coordinators.
package recovery
