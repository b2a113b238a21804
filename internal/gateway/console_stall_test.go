package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// openChangedOverview opens the console of a healthy cluster, and then applies changeOverview to each overview.
func openChangedOverview(t *testing.T, changeOverview func(*api.OverviewResponse)) *browser {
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
		if json.Unmarshal(recorder.Body.Bytes(), &overview) != nil || len(overview.Coordinators) == 0 || len(overview.Stores) == 0 {
			http.Error(writer, recorder.Body.String(), http.StatusBadGateway)
			return
		}
		changeOverview(&overview)
		writeJSON(writer, http.StatusOK, overview)
	})))
	return browser
}

// Failure: the badge says Healthy, and the list shows the coordinator like any other.
func TestConsoleNamesStalledCoordinator(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		overview.Coordinators[0].StallCause = "a write of the Raft log has been pending for 4s"
	})
	browser.waitForText("#health, .alert", `^1 coordinator stalled\|.*: a write of the Raft log has been pending for 4s\.`)
	browser.activateControl("1 coordinator stalled")
	browser.waitForText("td .badge.warning", `^leader, stalled$`)
}

// Failure: the badge says Healthy while a disk refuses writes.
func TestConsoleNamesStoreWithoutDiskSpace(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		overview.Stores[0].Name, overview.Stores[0].Disk = "store-a", &admin.DiskStatus{Level: "full"}
	})
	browser.waitForText("#health, .alert", `^1 store without disk space\|.*store-a: disk full\.`)
}

// Failure: the badge says Healthy although status names the store as slow.
func TestConsoleNamesSlowStore(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		overview.Stores[0].Name, overview.Stores[0].SlowCause = "store-a", "its fsyncs take 2s"
	})
	browser.waitForText("#health, .alert", `^1 store slow\|.*store-a: its fsyncs take 2s\.`)
}

// Failure: the badge says Healthy, because every store that is still listed is live.
func TestConsoleNamesShardsThatLackVoters(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		summary, _ := summarizeStatus(&api.StatusResponse{Cluster: &admin.Status{Shards: []admin.ShardStatus{{Available: true, IsUnderReplicated: true}}}})
		overview.Shards = summary.Shards
	})
	browser.waitForText("#health, .alert", `^1 shard degraded\|.*fewer replicas than --replicas`)
}

// Failure: the badge says Healthy although status lists the link as cut.
func TestConsoleNamesCutLink(t *testing.T) {
	browser := openChangedOverview(t, func(overview *api.OverviewResponse) {
		summary, _ := summarizeStatus(&api.StatusResponse{Cluster: &admin.Status{LinkFaults: []admin.LinkFault{{From: "store-a", To: "store-b", State: "rerouted"}}}})
		overview.LinkFaults = summary.LinkFaults
	})
	browser.waitForText("#health, .alert", `^1 network link faulty\|.*store-a to store-b: rerouted\.`)
}
