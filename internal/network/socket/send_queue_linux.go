package socket

import "golang.org/x/sys/unix"

// CountUnacknowledgedBytes returns the length of the kernel's send queue, or 0 if c is closed.
func (c *connection) CountUnacknowledgedBytes() int {
	var byteCount uint32
	// Both calls fail only for a closed socket.
	_ = c.raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ) })
	return int(byteCount)
}
