// Package rpc configures gRPC in the same way for every node and client.
package rpc

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/cutwater/cutwater/internal/network/rpc/framing"
)

const (
	// MaxBatchBytes is the size at which a sender starts another message.
	MaxBatchBytes = 1 << 20
	// ReconnectTimeout is how long after a server's return every connection has tried again.
	ReconnectTimeout = maxReconnectDelay + maxReconnectDelay/(1/reconnectJitter)
	// ConnectTimeout bounds one attempt to connect, with its handshakes.
	ConnectTimeout = 2 * time.Second

	// targetPrefix leaves the resolution of an address to the dialer.
	targetPrefix = "passthrough:///"

	maxReconnectDelay = 500 * time.Millisecond
	reconnectJitter   = 0.2

	maxMessageBytes = framing.MaxMessageBytes
	windowBytes     = 16 << 20
	bufferBytes     = 128 << 10

	// handshakeTimeout bounds how long a silent client holds a connection, and delays Stop.
	handshakeTimeout = 5 * time.Second
)

// Dial returns a connection that is established on first use, and again soon
// after each failure.
func Dial(address string, options []grpc.DialOption) (*grpc.ClientConn, error) {
	defaults := []grpc.DialOption{
		grpc.WithTransportCredentials(NewCredentials(nil, nil)),
		grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(maxMessageBytes)),
		grpc.WithDisableRetry(),
		experimental.WithBufferPool(&sharedBufferPool),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithReadBufferSize(0),
		grpc.WithWriteBufferSize(bufferBytes),
		WithConnectTimeout(ConnectTimeout),
	}
	innermost := []grpc.DialOption{grpc.WithChainStreamInterceptor(openFramedStream), grpc.WithChainUnaryInterceptor(new(callPool).invokeMethod)}
	connection, err := grpc.NewClient(targetPrefix+address, slices.Concat(defaults, options, innermost)...)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return connection, nil
}

// WithConnectTimeout replaces ConnectTimeout.
func WithConnectTimeout(timeout time.Duration) grpc.DialOption {
	return grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: reconnectJitter, MaxDelay: maxReconnectDelay},
		MinConnectTimeout: timeout,
	})
}

// NewServer returns a server whose Stop waits for its handlers. To see each message, an interceptor
// must be given with grpc.ChainStreamInterceptor or grpc.ChainUnaryInterceptor.
func NewServer(options []grpc.ServerOption) *grpc.Server {
	defaults := []grpc.ServerOption{
		grpc.Creds(NewCredentials(nil, nil)),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ReadBufferSize(0),
		grpc.WriteBufferSize(bufferBytes),
		experimental.BufferPool(&sharedBufferPool),
		grpc.WaitForHandlers(true),
		// This sets TCP_USER_TIMEOUT.
		grpc.KeepaliveParams(keepalive.ServerParameters{Timeout: framing.KeepAliveTimeout}),
		grpc.ChainStreamInterceptor(acceptFramedStream),
		grpc.ChainUnaryInterceptor(serveReusedCall),
	}
	return grpc.NewServer(append(defaults, options...)...)
}
