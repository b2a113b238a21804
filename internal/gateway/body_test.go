package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestParametersInABodyAreRejected(t *testing.T) {
	gateway, _ := startSystem(t)
	gateway.indexLines(`{"url":"http://a.com/","fetched_at":"2010-01-01T00:00:00Z","links":[]}`)
	const target = "/v1/expire?not_seen_since=2020-01-01T00:00:00Z"
	for _, body := range []string{"dry_run=true", `{"dry_run":true}`} {
		require.Contains(t, gateway.requireRefusal(api.CodeInvalidRequest, http.MethodPost, target, body).Message, "query string")
	}
	for _, body := range []string{"", "{ }\n", "null"} {
		statusCode, response := gateway.sendRaw(http.MethodPost, target+"&dry_run=true", body)
		require.Equal(t, http.StatusOK, statusCode)
		require.Contains(t, response, `"expired":["http://a.com/"]`)
	}
}
