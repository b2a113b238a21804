package transfer

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

// RFC 9112, section 6.1, forbids Transfer-Encoding in the response to an HTTP/1.0 request. This one
// has the header by which the gateway recognizes nginx.
func TestHTTP10ResponseOverTLSHasOnlyItsContent(t *testing.T) {
	server := httptest.NewUnstartedServer(addFraming(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "row\n")
		_ = http.NewResponseController(writer).Flush()
	}))
	server.Listener = NewListener(server.Listener)
	server.StartTLS()
	defer server.Close()
	connection, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.0\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	_, body, _ := strings.Cut(string(response), "\r\n\r\n")
	knownbug.ExpectFailure(t, "http10-response-over-tls-is-chunked", func(t require.TestingT) { require.Equal(t, "row\n", body) })
}
