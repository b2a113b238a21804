// Package leadership tests that leadership leaves stopping, stalled and slow nodes.
package leadership
