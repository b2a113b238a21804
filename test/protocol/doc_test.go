// Package protocol_test drives transactions, garbage collection and observers one
// request at a time, to force the interleavings that their guards exist for.
package protocol_test
