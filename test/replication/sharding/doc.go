// Package sharding tests splits, merges, moves and snapshot transfers.
package sharding
