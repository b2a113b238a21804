package socket

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pipeListener struct {
	net.Listener
	clientEnds []net.Conn
	// nextSource is the remote address of the next connection.
	nextSource string
}

type addressedConnection struct {
	net.Conn
	source string
}

func (c addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.source)} }

func (l *pipeListener) Accept() (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	l.clientEnds = append(l.clientEnds, clientEnd)
	return addressedConnection{serverEnd, l.nextSource}, nil
}

// Failure: at the limit, each waiting client closes the one before it, whose request is unread.
func TestNewConnectionHasTimeToShowItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := &pipeListener{}
		listener, startTime := NewLimitListener(pipes, 1), time.Now()
		accept := func() net.Conn {
			connection, err := listener.Accept()
			require.NoError(t, err)
			return connection
		}
		authorized := accept()
		time.AfterFunc(time.Second, func() { ProtectConnection(WithConnection(t.Context(), authorized)) })
		time.AfterFunc(time.Minute, func() { _ = authorized.Close() })
		accept()
		require.Equal(t, time.Minute, time.Since(startTime))

		accept()
		require.Equal(t, time.Minute+minReplacedAge, time.Since(startTime))
		_, err := pipes.clientEnds[1].Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestFloodReplacesOnlyConnectionsOfItsSource(t *testing.T) {
	for _, sources := range [][]string{
		{"192.0.2.1", "192.0.2.2", "192.0.2.2", "192.0.2.2", "192.0.2.2"},
		{"2001:db8:0:1::1", "2001:db8::1", "2001:db8::2", "2001:db8::3", "2001:db8::4"},
	} {
		synctest.Test(t, func(t *testing.T) {
			pipes := &pipeListener{}
			listener := NewLimitListener(pipes, 3)
			for _, pipes.nextSource = range sources {
				_, err := listener.Accept()
				require.NoError(t, err)
			}
			var isClosed []bool
			for _, clientEnd := range pipes.clientEnds {
				isClosed = append(isClosed, clientEnd.SetDeadline(time.Time{}) != nil)
			}
			require.Equal(t, []bool{false, true, true, false, false}, isClosed)
		})
	}
}
