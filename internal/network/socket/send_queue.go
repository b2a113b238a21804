package socket

import "net"

// CountUnacknowledgedBytes returns how many of the bytes written to transport have not reached its peer.
// It returns 0 unless transport has a method of this name, as a result of WrapConnection has on Linux.
func CountUnacknowledgedBytes(transport net.Conn) int {
	if counter, hasCounter := transport.(interface{ CountUnacknowledgedBytes() int }); hasCounter {
		return counter.CountUnacknowledgedBytes()
	}
	return 0
}
