package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

func openConnectionPair(t *testing.T) (client, server *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	server, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestConnectionKeepsContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		client, server := openConnectionPair(t)
		return WrapConnection(client), WrapConnection(server), func() { _, _ = client.Close(), server.Close() }, nil
	})
}

func TestErrorsEqualThoseOfPackageNet(t *testing.T) {
	for name, injectFault := range map[string]func(local, peer *net.TCPConn){
		"deadline": func(local, _ *net.TCPConn) { require.NoError(t, local.SetDeadline(time.Unix(1, 0))) },
		"closed":   func(local, _ *net.TCPConn) { require.NoError(t, local.Close()) },
		"reset": func(_, peer *net.TCPConn) {
			require.NoError(t, peer.SetLinger(0))
			require.NoError(t, peer.Close())
		},
	} {
		collectErrors := func(wrap func(net.Conn) net.Conn) (failures []net.OpError) {
			local, peer := openConnectionPair(t)
			wrapped := wrap(local)
			injectFault(local, peer)
			for _, transfer := range []func([]byte) (int, error){wrapped.Read, wrapped.Write} {
				byteCount, err := transfer(make([]byte, 1))
				require.Zero(t, byteCount, name)
				var failure *net.OpError
				require.ErrorAs(t, err, &failure, name)
				failures = append(failures, net.OpError{Op: failure.Op, Net: failure.Net, Err: failure.Err})
			}
			return failures
		}
		require.Equal(t, collectErrors(func(original net.Conn) net.Conn { return original }), collectErrors(WrapConnection), name)
	}
}

func TestPartialWritesArriveInOrder(t *testing.T) {
	client, server := openConnectionPair(t)
	require.NoError(t, client.SetWriteBuffer(bulkBytes/8))
	expected := make([]byte, 8*bulkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	var writer errgroup.Group
	writer.Go(func() error {
		sender := WrapConnection(client)
		defer sender.Close()
		for chunk := range slices.Chunk(expected, bulkBytes-1) {
			if _, err := io.Copy(sender, bytes.NewReader(chunk)); err != nil {
				return err
			}
		}
		return nil
	})
	received, err := io.ReadAll(WrapConnection(server))
	require.NoError(t, err)
	require.NoError(t, writer.Wait())
	require.Equal(t, expected, received)
}
