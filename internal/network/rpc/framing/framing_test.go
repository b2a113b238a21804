package framing

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
)

type rawMessage []byte

func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

func sendBytes(stream *Stream, content []byte) error {
	return stream.Send(rawMessage(content), len(content))
}

// startConnection reads the byte stream of transport. The channel gets the error that ends that.
func startConnection(t *testing.T, transport net.Conn) (*Connection, <-chan error) {
	c, readError := NewConnection(transport, mem.NopBufferPool{}), make(chan error, 1)
	t.Cleanup(func() { _ = c.Close() })
	go func() {
		_, err := io.Copy(io.Discard, c)
		readError <- err
	}()
	return c, readError
}

func startConnectionPair(t *testing.T) (client, server *Connection) {
	clientEnd, serverEnd := net.Pipe()
	client, _ = startConnection(t, clientEnd)
	server, _ = startConnection(t, serverEnd)
	return client, server
}

func requireMessage(t *testing.T, stream *Stream, expected []byte) {
	t.Helper()
	actual, err := stream.Receive()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestUnreadStreamBlocksOnlyItsSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount, messagesPerWindow = 20, 8
		client, server := startConnectionPair(t)
		content, sender := make([]byte, windowBytes/messagesPerWindow), client.OpenStream(t.Context(), 1)
		var sentCount atomic.Int64
		go func() {
			for sentCount.Load() < messageCount && sendBytes(sender, content) == nil {
				sentCount.Add(1)
			}
			_ = sender.CloseSend()
		}()
		synctest.Wait()
		require.EqualValues(t, messagesPerWindow, sentCount.Load())

		require.NoError(t, sendBytes(client.OpenStream(t.Context(), 2), nil))
		requireMessage(t, server.AcceptStream(t.Context(), 2), nil)

		receiver := server.AcceptStream(t.Context(), 1)
		for range messageCount {
			requireMessage(t, receiver, content)
		}
		_, err := receiver.Receive()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestServerMessageWaitsForOpenAndOutlivesContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := startConnectionPair(t)
		go func() { _ = sendBytes(server.AcceptStream(t.Context(), 1), []byte("early")) }()
		synctest.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		stream := client.OpenStream(ctx, 1)
		synctest.Wait()
		cancel()
		requireMessage(t, stream, []byte("early"))
		_, err := stream.Receive()
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestStreamThatServerNeverAcceptsIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := startConnectionPair(t)
		ctx, cancel := context.WithCancel(t.Context())
		require.NoError(t, sendBytes(client.OpenStream(ctx, 1), []byte("unread")))
		require.NotNil(t, server.findStream(1, false))
		cancel()
		synctest.Wait()
		require.Nil(t, client.findStream(1, false))
		require.Nil(t, server.findStream(1, false))
	})
}

func TestCancellationEndsBlockedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, _ := net.Pipe()
		client, _ := startConnection(t, clientEnd)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		require.Error(t, sendBytes(client.OpenStream(ctx, 1), nil))
		require.Equal(t, time.Second+cancelledWriteTimeout, time.Since(startTime))
	})
}

func TestOnlyConnectionOfSilentPeerIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := startConnectionPair(t)
		clientEnd, _ := net.Pipe()
		_, readError := startConnection(t, clientEnd)
		startTime := time.Now()
		require.ErrorIs(t, <-readError, io.ErrClosedPipe)
		require.Equal(t, keepAliveInterval+KeepAliveTimeout, time.Since(startTime))
		time.Sleep(time.Hour)
		require.NoError(t, sendBytes(client.OpenStream(t.Context(), 1), nil))
	})
}

func TestMessageBeyondWindowEndsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		client, _ := startConnection(t, clientEnd)
		_, readError := startConnection(t, serverEnd)
		require.NoError(t, sendBytes(client.OpenStream(t.Context(), 1), make([]byte, windowBytes)))
		require.NoError(t, client.writeFrame(kindMessage, 1, nil))
		require.ErrorIs(t, <-readError, errInvalidFrame)
	})
}

func FuzzReadFrames(f *testing.F) {
	encoder := &Connection{pool: mem.NopBufferPool{}}
	for kind := range kindClose + 2 {
		f.Add(append(*encoder.newFrame(kindOpen, 1, 0), *encoder.newFrame(kind, 1, 4)...))
		f.Add(append(*encoder.newFrame(kindOpen, 1, 0), *encoder.newFrame(kind, 1, 0)...))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		clientEnd, serverEnd := net.Pipe()
		server := NewConnection(serverEnd, mem.NopBufferPool{})
		defer server.Close()
		go func() {
			_, _ = clientEnd.Write(encoded)
			_ = clientEnd.Close()
		}()
		content, _ := io.ReadAll(server)
		require.LessOrEqual(t, len(content), max(len(encoded)-headerBytes, 0))
	})
}
