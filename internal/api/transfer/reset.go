package transfer

import (
	"errors"
	"net"
	"net/http"
	"strings"

	"github.com/cutwater/cutwater/internal/network/socket"
)

// NewListener lets ServeResponse set options on the TCP connections of listener.
func NewListener(listener net.Listener) net.Listener { return socketListener{listener} }

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		connection = socketConnection{&coalescingConnection{Conn: socket.WrapConnection(tcp)}, tcp}
	}
	return connection, err
}

// socketConnection exposes its socket in its local address, which alone reaches a
// handler through the wrappers of TLS and of socket.NewLimitListener.
type socketConnection struct {
	*coalescingConnection
	tcp *net.TCPConn
}

func (c socketConnection) LocalAddr() net.Addr {
	return socketAddress{c.tcp.LocalAddr(), c.tcp, c.coalescingConnection}
}

type socketAddress struct {
	net.Addr
	socket     *net.TCPConn
	connection *coalescingConnection
}

func isHTTP10OverTLS(request *http.Request) bool {
	return request.TLS != nil && !request.ProtoAtLeast(1, 1)
}

// CheckStreaming fails if a handler of ServeResponse cannot answer request without a Content-Length:
// its client may be unable to decode chunks, or be a proxy that detects no truncation without them.
func CheckStreaming(request *http.Request) error {
	if isHTTP10OverTLS(request) && request.Header.Get("Accept") != framedMediaType {
		return errors.New("over TLS, HTTP/1.0 cannot mark the end of a streamed response; use HTTP/1.1, in nginx with proxy_http_version 1.1")
	}
	return nil
}

// serveUnframed runs handler for any HTTP client. In HTTP/1.0, which nginx uses upstream,
// an orderly close ends a streamed body. So until the response is complete, SO_LINGER is
// zero: the kernel then resets the connection if the handler aborts or the process dies.
//
// Over TLS, nginx takes even a reset for the end of the body, but it does decode chunks. It sends
// "Connection: close", which HTTP/1.0 does not need. CheckStreaming refuses the other clients.
func serveUnframed(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if isHTTP10OverTLS(request) && strings.EqualFold(request.Header.Get("Connection"), "close") {
		// net/http selects the chunked encoding by this field of its own request.
		request.ProtoMinor = 1
		writer.Header().Set("Connection", "close")
	}
	address, isTCP := request.Context().Value(http.LocalAddrContextKey).(socketAddress)
	resetsOnClose := isTCP && !request.ProtoAtLeast(1, 1) && address.socket.SetLinger(0) == nil
	handler.ServeHTTP(writer, request)
	if resetsOnClose && http.NewResponseController(writer).Flush() == nil {
		// After a failure the client sees a reset, and repeats the request.
		_ = address.socket.SetLinger(-1)
	}
}
