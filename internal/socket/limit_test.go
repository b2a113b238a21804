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
}

func (l *pipeListener) Accept() (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	l.clientEnds = append(l.clientEnds, clientEnd)
	return serverEnd, nil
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
