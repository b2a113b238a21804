package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

func TestWriteTokenCannotChangePinOfBackupOrRevert(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway, tokens := launchTLSGateway(t, cluster.Coordinators())
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	for _, name := range []string{api.BackupPinPrefix + "chain", api.RevertPinPrefix + "job"} {
		_, err := admin.New(cluster.NewClient()).CreateFeed(t.Context(), name, time.Hour)
		require.NoError(t, err)
		ownFeed, err := gateway.CreateFeed(t.Context(), "own", time.Hour)
		require.NoError(t, err)
		for _, request := range []string{"create?max_lag=1ms", "ack?checkpoint=" + ownFeed.Checkpoint.String(), "delete?"} {
			gateway.requireRefusal(api.CodeForbidden, http.MethodPost, "/v1/feeds/"+request+"&name="+name, "", "Authorization", "Bearer "+tokens[security.ScopeWrite])
		}
	}
}
