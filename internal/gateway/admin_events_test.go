package gateway

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/security"
)

func TestAdminRequestsAreRecordedWithTheirTokenName(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	startWorker(t, cluster)
	gateway, tokens := launchTLSGateway(t, cluster.Coordinators())
	sendRequest := func(scope security.Scope, method, target string) (int, string) {
		return gateway.sendRaw(method, target, "", "Authorization", "Bearer "+tokens[scope])
	}
	listEvents := func(scope security.Scope, kind string) []admin.Event {
		var log admin.EventLog
		statusCode, body := sendRequest(scope, http.MethodGet, "/v1/events?kind="+kind)
		require.Equal(t, http.StatusOK, statusCode, body)
		require.NoError(t, json.Unmarshal([]byte(body), &log))
		return log.Events
	}
	waitUntil(t, func() bool {
		statusCode, _ := sendRequest(security.ScopeRead, http.MethodGet, "/v1/ready")
		return statusCode == http.StatusOK
	})
	for _, target := range []string{"/v1/block?domain=spam.com&timeout=1m", "/v1/block?url=%ff", "/v1/expire?not_seen_since=2020-01-01T00:00:00Z&dry_run=true"} {
		sendRequest(security.ScopeWrite, http.MethodPost, target)
		sendRequest(security.ScopeAdmin, http.MethodPost, target)
	}
	var events []admin.Event
	waitUntil(t, func() bool {
		events = listEvents(security.ScopeAdmin, "block")
		return len(events) == 2 && !events[0].IsUnfinished && !events[1].IsUnfinished
	})
	require.Regexp(t, `^/v1/block domain=spam.com from 127\.0\.0\.1:`, events[0].Message)
	require.Regexp(t, "^admin-", events[0].TokenName)
	require.Empty(t, events[0].Error)
	require.Contains(t, events[1].Error, "url")
	require.Empty(t, listEvents(security.ScopeAdmin, "expire"))
	require.Empty(t, listEvents(security.ScopeRead, "block"))

	require.Empty(t, listEvents(security.ScopeAdmin, "feed"))
	statusCode, body := sendRequest(security.ScopeAdmin, http.MethodGet, "/v1/events?kind=elections")
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, body, "election, expire, feed")
}
