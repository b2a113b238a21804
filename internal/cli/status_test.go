package cli

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

func writePagesFile(t *testing.T, pageCount int) string {
	return writeInputFile(t, "pages.jsonl", strings.Join(formatPageLines(pageCount, testTarget), "\n"))
}

func (g testGateway) waitForStatus(t *testing.T, pattern string) {
	t.Helper()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		assert.Regexp(attempt, pattern, g.runCommand(t, "status").stdout)
	}, time.Minute, 50*time.Millisecond)
}

func TestStatusCountsRefusedPagesAndListsOtherObservers(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	index, err := linkindex.Open(t.Context(), system.client)
	require.NoError(t, err)
	refused := index.Observer()
	refused.Observe = func(context.Context, client.ReadWriter, []string) error { return client.ErrOverloaded }
	stopWorker := system.cluster.StartWorker(refused)
	require.NoError(t, observer.Register(t.Context(), system.client, index.NewPageObserver("titles", nil)))
	system.requireSuccess(t, "ingest", writePagesFile(t, 7))
	require.Eventually(t, func() bool {
		progress, _ := observer.GetProgress(t.Context(), system.client, refused)
		return progress.BlockedCount == 7
	}, time.Minute, 20*time.Millisecond)
	require.Regexp(t, `index +lag .*, backlog 7 pages, 0 quarantined\nworkers +1 worker\n`, system.requireSuccess(t, "status").stdout)

	stopWorker()
	system.waitForStatus(t, `workers +no worker is running\n`)
	system.startWorker(t)
	system.waitForStatus(t, `backlog 0 pages.*\n.*\nobserver +titles: .*, backlog 7 rows, 0 quarantined, no worker is running\n`)
}

func TestStatusShowsAStoreAsDrainedOnceDrainHasReturned(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{StoreCount: 2, ReplicaCount: 1})
	system.requireSuccess(t, "drain", "store-2")
	require.Regexp(t, `store-2 +\S+ +drained +0 `, system.requireSuccess(t, "status").stdout)
}
