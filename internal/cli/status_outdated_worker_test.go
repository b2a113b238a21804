package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// Failure: status says that no worker is running, while a worker of v0.4.0 is ready.
func TestStatusCountsOutdatedWorkers(t *testing.T) {
	workers := []admin.WorkerStatus{{Observer: linkindex.ObserverName}}
	require.Equal(t, "1 worker idle until upgraded", describeIndexWorkers(&api.StatusResponse{Cluster: &admin.Status{OutdatedWorkers: workers}}))
	require.Equal(t, "1 worker, 1 worker idle until upgraded", describeIndexWorkers(&api.StatusResponse{Cluster: &admin.Status{Workers: workers, OutdatedWorkers: workers}}))
	require.Equal(t, "no worker is running", describeIndexWorkers(&api.StatusResponse{Cluster: &admin.Status{}}))
}
