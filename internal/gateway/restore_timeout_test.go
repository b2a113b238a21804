package gateway

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func TestTimeoutOfRestoreChunkStartsAfterItsUpload(t *testing.T) {
	const timeout = 5 * time.Second
	cluster := clustertest.Start(t, clustertest.Options{})
	gateway, source := startGateway(t, cluster, defaultIngestLimits), cluster.NewClient()
	waitUntil(t, func() bool { return gateway.CheckReady(t.Context()) == nil })
	snapshot, err := source.AllocateTimestamp(t.Context())
	require.NoError(t, err)
	cursors, err := admin.New(source).ListBackupCursors(t.Context())
	require.NoError(t, err)
	chunk, _, err := admin.New(source).ReadBackupChunk(t.Context(), cursors[0], 0, snapshot)
	require.NoError(t, err)
	require.NoError(t, admin.New(source).BeginRestore(t.Context(), admin.RestoreOptions{BackupID: "b", Snapshot: snapshot, MetadataTable: linkindex.MetadataTable}))

	body, upload := io.Pipe()
	time.AfterFunc(timeout+time.Second, func() {
		_, err := upload.Write(api.CompressChunk(chunk))
		upload.CloseWithError(err)
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.endpoint+"/v1/restore/chunk?backup=b&timeout="+timeout.String(), body)
	require.NoError(t, err)
	response, err := gateway.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
