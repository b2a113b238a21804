package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenIsNotSentInClearTextOffLoopback(t *testing.T) {
	credentials := Credentials{Token: "secret"}
	for _, endpoint := range []string{"https://gateway.invalid", "http://localhost:7400", "http://127.0.0.1", "http://[::1]:7400"} {
		_, err := NewClientWithCredentials(endpoint, credentials)
		require.NoError(t, err, endpoint)
	}
	for _, endpoint := range []string{"http://gateway.invalid", "HTTP://192.0.2.1:7400", "http://localhost.invalid", "http://localhost@gateway.invalid"} {
		_, err := NewClientWithCredentials(endpoint, credentials)
		require.ErrorContains(t, err, "clear text", endpoint)
		require.NotContains(t, err.Error(), credentials.Token)
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	requests := make(chan string, 20)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requests <- request.URL.String() + " " + request.Header.Get("Authorization")
		http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	client, err := NewClientWithCredentials(server.URL, Credentials{Token: "secret"})
	require.NoError(t, err)
	require.ErrorContains(t, client.CheckReady(t.Context()), "HTTP 307")
	require.Equal(t, "/v1/ready Bearer secret", <-requests)
	require.Empty(t, requests)
}
