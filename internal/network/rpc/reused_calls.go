package rpc

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/proto/pb"
)

// The headers and goroutines of a unary call cost more than its messages. So a call of a frequent method stays
// open until its first error, and carries one request at a time as a stream. Handlers and unary
// interceptors see each request as a call of its own, but a server's context has no deadline.

var (
	reusedMethods = []string{
		pb.Coordinator_RegisterCommits_FullMethodName, pb.RegistryRelay_RelayRegistrations_FullMethodName,
		pb.Coordinator_Heartbeat_FullMethodName, pb.Coordinator_AssignStores_FullMethodName,
	}
	reusedCallDescription = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
)

type reusedCall struct {
	method  string
	headers metadata.MD
	// stream is nil until the first request. ctx is its parent context.
	stream grpc.ClientStream
	ctx    context.Context
	cancel context.CancelFunc
}

// callPool has the idle calls of one grpc.ClientConn.
type callPool struct {
	mutex sync.Mutex
	calls []*reusedCall
}

// takeCall returns an idle call with method and the headers of ctx, or else a new one.
func (p *callPool) takeCall(ctx context.Context, method string) *reusedCall {
	headers, _ := metadata.FromOutgoingContext(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.calls = slices.DeleteFunc(p.calls, func(call *reusedCall) bool { return call.stream.Context().Err() != nil })
	for index, call := range slices.Backward(p.calls) {
		if call.method == method && maps.EqualFunc(call.headers, headers, slices.Equal) {
			p.calls = slices.Delete(p.calls, index, index+1)
			return call
		}
	}
	call := &reusedCall{method: method, headers: headers}
	call.ctx, call.cancel = context.WithCancel(context.WithoutCancel(ctx))
	return call
}

// invokeMethod is a grpc.UnaryClientInterceptor.
func (p *callPool) invokeMethod(ctx context.Context, method string, request, response any, client *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !slices.Contains(reusedMethods, method) || ctx.Err() != nil {
		return invoke(ctx, method, request, response, client, options...)
	}
	call := p.takeCall(ctx, method)
	detachContext := context.AfterFunc(ctx, call.cancel)
	err := call.exchangeMessages(client, request, response)
	if !detachContext() {
		return status.FromContextError(ctx.Err()).Err()
	} else if err != nil {
		call.cancel()
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.calls = append(p.calls, call)
	return nil
}

func (c *reusedCall) exchangeMessages(client *grpc.ClientConn, request, response any) (err error) {
	if c.stream == nil {
		if c.stream, err = client.NewStream(c.ctx, reusedCallDescription, c.method); err != nil {
			return err
		}
	}
	// After io.EOF, RecvMsg has the status.
	if err := c.stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return c.stream.RecvMsg(response)
}

// serveReusedCall is a grpc.UnaryServerInterceptor. The unary request of a reused call is empty.
func serveReusedCall(ctx context.Context, unaryRequest any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	connection, id := findConnection(ctx), GetHeaderID(ctx, streamIDHeader)
	if connection == nil || id == 0 {
		return handle(ctx, unaryRequest)
	}
	for frames := connection.AcceptStream(ctx, id); ; {
		request := unaryRequest.(proto.Message).ProtoReflect().New().Interface()
		if err := receiveRequest(ctx, frames, request); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err == nil {
			err = sendMessage(frames, response)
		}
		if err != nil {
			return nil, err
		}
	}
}
