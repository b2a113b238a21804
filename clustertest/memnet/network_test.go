package memnet_test

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest/memnet"
)

const serverAddress = "server:1"

var clientNames, serverNames = []string{"client"}, []string{"server"}

// fixture has both ends of one connection.
type fixture struct {
	network                memnet.Network
	clientHost, serverHost *memnet.Host
	dialed, accepted       net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{}
		f.clientHost, f.serverHost = f.network.NewHost("client"), f.network.NewHost("server")
		listener, err := f.serverHost.Listen(serverAddress)
		require.NoError(t, err)
		f.dialed, err = f.clientHost.Dial(t.Context(), serverAddress)
		require.NoError(t, err)
		f.accepted, err = listener.Accept()
		require.NoError(t, err)
		require.Equal(t, "client", f.accepted.RemoteAddr().String())
		test(t, f)
	})
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireTextAfter(t *testing.T, connection net.Conn, expected string, expectedDelay time.Duration) {
	t.Helper()
	actual, startTime := make([]byte, len(expected)), time.Now()
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	require.Equal(t, expectedDelay, time.Since(startTime))
}

func TestDelayedWriteIsNotOvertaken(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		f.network.AddDelay(clientNames, serverNames, time.Second)
		writeText(t, f.dialed, "first ")
		f.network.AddDelay(clientNames, serverNames, -time.Second)
		writeText(t, f.dialed, "second")
		requireTextAfter(t, f.accepted, "fir", time.Second+memnet.DefaultLatency)
		requireTextAfter(t, f.accepted, "st second", 0)
	})
}

func TestBlockHoldsOneDirectionUntilLastUnblock(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		writeText(t, f.dialed, "request")
		time.AfterFunc(2*time.Second, f.network.Block(clientNames, serverNames))
		time.AfterFunc(3*time.Second, f.network.Block(clientNames, serverNames))
		writeText(t, f.accepted, "response")
		requireTextAfter(t, f.dialed, "response", memnet.DefaultLatency)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.clientHost.Dial(ctx, serverAddress)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requireTextAfter(t, f.accepted, "request", 2*time.Second-memnet.DefaultLatency)
	})
}

func TestClosedHostEndsStreamsAndRefusesDials(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		writeText(t, f.accepted, "last")
		f.serverHost.Close()
		_, err := io.WriteString(f.accepted, "late")
		require.ErrorIs(t, err, net.ErrClosed)
		received, err := io.ReadAll(f.dialed)
		require.NoError(t, err)
		require.Equal(t, "last", string(received))
		_, err = f.clientHost.Dial(t.Context(), serverAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestDeadlineInterruptsBlockedRead(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f *fixture) {
		time.AfterFunc(time.Second, func() { _ = f.dialed.SetDeadline(time.Now().Add(time.Second)) })
		startTime := time.Now()
		_, err := f.dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 2*time.Second, time.Since(startTime))
	})
}
