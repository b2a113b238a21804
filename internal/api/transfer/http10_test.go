package transfer

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The request has the bytes of nginx's, which detects truncation only by chunks. A client that cannot decode
// them must not get a record as its first line; see "Undetectable cases" in docs/reference/limits.md.
func TestHTTP10ResponseOverTLSBeginsWithChunkLength(t *testing.T) {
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
	require.Equal(t, "4\r\nrow\n\r\n0\r\n\r\n", body)
}
