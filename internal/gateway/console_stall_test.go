package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

// Failure: the badge says Healthy, and the list shows the coordinator like any other.
func TestConsoleNamesStalledCoordinator(t *testing.T) {
	skipWithoutChromium(t)
	gateway, _ := startSystem(t)
	browser := startBrowser(t, gateway)
	browser.openRoute("")
	browser.waitForText("#health", "^Healthy$")
	browser.intercept.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/overview" {
			browser.forward.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		request.Header.Del("Accept-Encoding")
		browser.forward.ServeHTTP(recorder, request)
		var overview api.OverviewResponse
		if json.Unmarshal(recorder.Body.Bytes(), &overview) != nil || len(overview.Coordinators) == 0 {
			http.Error(writer, recorder.Body.String(), http.StatusBadGateway)
			return
		}
		overview.Coordinators[0].StallCause = "a write of the Raft log has been pending for 4s"
		writeJSON(writer, http.StatusOK, overview)
	})))
	browser.waitForText("#health, .alert", `^1 coordinator stalled\|.*: a write of the Raft log has been pending for 4s\.`)
	browser.activateControl("1 coordinator stalled")
	browser.waitForText("td .badge.warning", `^leader, stalled$`)
}
