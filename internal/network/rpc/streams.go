package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/rpc/framing"
	"github.com/cutwater/cutwater/internal/network/socket"
	"github.com/cutwater/cutwater/proto/pb"
)

// gRPC opens and cancels each stream, and carries its headers and status. The interceptors of this file,
// which are nearest to the transport, pass the messages of each streaming direction through package framing.

// streamIDHeader has the ID of a call's framing.Stream.
const streamIDHeader = "cutwater-stream"

var lastStreamID atomic.Uint64

// framedAuthInfo is the only value that gRPC passes from a handshake to its streams.
type framedAuthInfo struct {
	credentials.AuthInfo
	connection *framing.Connection
	// raw is the transport of connection, below TLS.
	raw net.Conn
}

func startFraming(raw, transport net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	connection := framing.NewConnection(transport, &sharedBufferPool)
	return connection, framedAuthInfo{info, connection, raw}, nil
}

// findConnection returns nil unless the stream's connection has the credentials of NewCredentials.
func findConnection(streamContext context.Context) *framing.Connection {
	return findAuthInfo(streamContext).connection
}

func findAuthInfo(streamContext context.Context) (info framedAuthInfo) {
	if remote, hasPeer := peer.FromContext(streamContext); hasPeer {
		info, _ = remote.AuthInfo.(framedAuthInfo)
	}
	return info
}

// ObserveReceivedBytes calls that method of the connection of the stream whose context is streamContext.
func ObserveReceivedBytes(streamContext context.Context, onReceive func()) {
	if connection := findConnection(streamContext); connection != nil {
		connection.ObserveReceivedBytes(streamContext, onReceive)
	}
}

// UploadState is the state of the sending direction of a connection.
type UploadState struct {
	// IsBusy reports whether a further message would wait for the link.
	IsBusy bool
	// WrittenBytes includes each message whose Send has returned.
	WrittenBytes int64
	// AcknowledgedBytes is a lower bound of the part of WrittenBytes that has left the kernel's send queue.
	AcknowledgedBytes int64
}

// GetUploadState returns that of the connection of the stream whose context is streamContext.
func GetUploadState(streamContext context.Context) UploadState {
	info := findAuthInfo(streamContext)
	if info.connection == nil {
		return UploadState{}
	}
	writtenBytes := info.connection.CountWrittenBytes()
	return UploadState{info.connection.IsBusy(), writtenBytes, writtenBytes - int64(socket.CountUnacknowledgedBytes(info.raw))}
}

// sendMessage returns io.EOF if the stream has ended.
func sendMessage(stream *framing.Stream, value any) error {
	source := value.(message)
	byteCount := source.SizeVT()
	if byteCount > maxMessageBytes {
		return status.Errorf(codes.ResourceExhausted, "message has %d bytes; the limit is %d", byteCount, maxMessageBytes)
	}
	recordSentMessage(byteCount)
	if stream.Send(source, byteCount) != nil {
		return io.EOF
	}
	return nil
}

type clientStream struct {
	grpc.ClientStream
	description *grpc.StreamDesc
	frames      *framing.Stream
	// response, which is that of a call without ServerStreams, and err are set before done is closed.
	response encodedMessage
	err      error
	done     chan struct{}
}

// encodedMessage keeps a message undecoded.
type encodedMessage struct {
	message
	content []byte
}

func (m *encodedMessage) UnmarshalVTUnsafe(content []byte) error {
	m.content = content
	return nil
}

func openFramedStream(ctx context.Context, description *grpc.StreamDesc, client *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	id := lastStreamID.Add(1)
	call, err := open(WithHeaderID(ctx, streamIDHeader, id), description, client, method, options...)
	if err != nil {
		return nil, err
	}
	connection := findConnection(call.Context())
	if connection == nil {
		return call, nil
	}
	if description == reusedCallDescription {
		// RecvMsg reports why either has failed.
		_, _ = call.SendMsg(&pb.Empty{}), call.CloseSend()
	}
	s := &clientStream{ClientStream: call, description: description, done: make(chan struct{})}
	go func() {
		// Reading the status ends the call's context.
		defer close(s.done)
		s.err = call.RecvMsg(&s.response)
		if cause := ctx.Err(); cause != nil && errors.Is(s.err, io.EOF) {
			// The end of ctx discards later messages, and gRPC may still receive the server's status.
			s.err = status.FromContextError(cause).Err()
		}
	}()
	s.frames = connection.OpenStream(call.Context(), id)
	return s, nil
}

// SendMsg implements grpc.ClientStream.
func (s *clientStream) SendMsg(value any) error {
	if !s.description.ClientStreams {
		return s.ClientStream.SendMsg(value)
	}
	return sendMessage(s.frames, value)
}

// CloseSend implements grpc.ClientStream.
func (s *clientStream) CloseSend() error {
	_ = s.frames.CloseSend() // RecvMsg reports why the stream has ended.
	return s.ClientStream.CloseSend()
}

// RecvMsg implements grpc.ClientStream.
func (s *clientStream) RecvMsg(value any) error {
	content, err := s.frames.Receive()
	if err != nil {
		if <-s.done; s.err != nil {
			return s.err
		}
		content, s.err = s.response.content, io.EOF
	}
	return value.(message).UnmarshalVTUnsafe(content)
}

type serverStream struct {
	grpc.ServerStream
	info   *grpc.StreamServerInfo
	frames *framing.Stream
}

func acceptFramedStream(service any, call grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	connection := findConnection(call.Context())
	if connection == nil {
		return handle(service, call)
	}
	id := GetHeaderID(call.Context(), streamIDHeader)
	if id == 0 {
		return status.Errorf(codes.InvalidArgument, "header %s is missing", streamIDHeader)
	}
	return handle(service, &serverStream{call, info, connection.AcceptStream(call.Context(), id)})
}

// SendMsg implements grpc.ServerStream.
func (s *serverStream) SendMsg(value any) error {
	if !s.info.IsServerStream {
		return s.ServerStream.SendMsg(value)
	}
	err := sendMessage(s.frames, value)
	if errors.Is(err, io.EOF) {
		return status.Error(codes.Unavailable, "the stream or its connection has ended")
	}
	return err
}

// RecvMsg implements grpc.ServerStream.
func (s *serverStream) RecvMsg(value any) error {
	if !s.info.IsClientStream {
		return s.ServerStream.RecvMsg(value)
	}
	return receiveRequest(s.Context(), s.frames, value)
}

func receiveRequest(ctx context.Context, frames *framing.Stream, value any) error {
	content, err := frames.Receive()
	if cause := ctx.Err(); cause != nil {
		// The client no longer awaits the responses to its buffered messages.
		return status.FromContextError(cause).Err()
	} else if err != nil {
		return err
	}
	return value.(message).UnmarshalVTUnsafe(content)
}
