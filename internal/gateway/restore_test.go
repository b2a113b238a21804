package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func TestExportsAndFeedsGetStatus503DuringRestore(t *testing.T) {
	t.Parallel()
	gateway, cluster := startSystem(t)
	options := linkindex.NewRestoreOptions("backup")
	options.Snapshot = gateway.indexLines().Token.Timestamp()
	require.NoError(t, admin.New(cluster.NewClient()).BeginRestore(t.Context(), options))
	targets := []string{"/v1/export", "/v1/export/pages.parquet", "/v1/export/inlinks.jsonl?domain=a.com", "/v1/changes", "/v1/changes?until=now&url_prefix=http://a.com/"}
	for _, fileName := range api.ListExportFiles() {
		targets = append(targets, "/v1/export/"+fileName)
	}
	for _, view := range api.ListFeedViews() {
		targets = append(targets, "/v1/changes?views="+view)
	}
	for _, target := range targets {
		require.Contains(t, gateway.requireRefusal(api.CodeUnavailable, http.MethodGet, target, "").Message, "restore")
	}
}
