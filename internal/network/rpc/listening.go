package rpc

import (
	"context"
	"net"
	"time"
)

// IsListening reports whether a process has the port of a node open. The kernel accepts
// the connection even if that process is paused or overloaded.
func IsListening(ctx context.Context, address string) bool {
	const timeout = 5 * time.Second
	connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	_ = connection.Close()
	return true
}
