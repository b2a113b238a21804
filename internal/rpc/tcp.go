package rpc

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc"
)

// DialTCP opens the transport of a connection to a node.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return (&net.Dialer{Control: setUserTimeout}).DialContext(ctx, "tcp", address)
}

// GetAddress returns the address with which Dial was called.
func GetAddress(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), targetPrefix)
}
