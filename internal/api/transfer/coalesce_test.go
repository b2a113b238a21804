package transfer

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCoalescedResponsesOfEverySizeArriveWhole(t *testing.T) {
	content := make([]byte, 3*maxCoalescedBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, startServer := range []func(*httptest.Server){(*httptest.Server).Start, (*httptest.Server).StartTLS} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			length, _ := strconv.Atoi(request.URL.RawQuery)
			CoalesceWrites(writer, request, func() {
				writer.Header().Set("Content-Length", request.URL.RawQuery)
				_, _ = writer.Write(content[:length])
			})
		}))
		server.Listener = NewListener(server.Listener)
		startServer(server)
		t.Cleanup(server.Close)
		for length := 0; length <= len(content); length += 1 + length/4 {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"?"+strconv.Itoa(length), nil)
			require.NoError(t, err)
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			actual, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, content[:length], actual)
		}
	}
}
