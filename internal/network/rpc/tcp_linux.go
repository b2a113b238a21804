package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/cutwater/cutwater/internal/network/rpc/framing"
)

// setUserTimeout ends a connection whose data stays unacknowledged for framing.KeepAliveTimeout.
// gRPC does that only for a *net.TCPConn that no other type wraps.
func setUserTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Without the option, a missing keep-alive still ends the connection.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(framing.KeepAliveTimeout.Milliseconds()))
	})
}
