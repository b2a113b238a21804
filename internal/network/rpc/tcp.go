package rpc

import (
	"cmp"
	"context"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/socket"
)

// DialTCP opens the transport of a connection to a node.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, firstError := sharedResolver.resolveHost(ctx, host)
	for index, ipAddress := range ipAddresses {
		dialer := net.Dialer{Control: setUserTimeout}
		// An address that does not answer must leave time for the others.
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(ipAddresses)-index)
		}
		connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
		if err == nil {
			return socket.WrapConnection(connection), nil
		}
		firstError = cmp.Or(firstError, err)
	}
	return nil, firstError
}

// GetAddress returns the address with which Dial was called.
func GetAddress(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), targetPrefix)
}
