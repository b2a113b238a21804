//go:build !linux || race

package socket

import "syscall"

// Only Linux has stable system call numbers, and the race detector learns only from
// these functions that a write precedes the read of its bytes.
var readNonblocking, writeNonblocking = syscall.Read, syscall.Write
