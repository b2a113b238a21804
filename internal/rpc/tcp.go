package rpc

import (
	"context"
	"net"
	"strings"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/socket"
)

// DialTCP opens the transport of a connection to a node.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Control: setUserTimeout}).DialContext(ctx, "tcp", address)
	return socket.WrapConnection(connection), err
}

// GetAddress returns the address with which Dial was called.
func GetAddress(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), targetPrefix)
}
