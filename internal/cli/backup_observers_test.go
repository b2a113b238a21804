package cli

import (
	"encoding/binary"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

func (s testSystem) newRouter(t *testing.T) *routing.Router {
	router, err := routing.New(s.cluster.Coordinators(), s.cluster.NewDialOptions())
	require.NoError(t, err)
	t.Cleanup(router.Close)
	return router
}

// callShard sends request only to the shard of row, as a call does that fails in the others.
func (s testSystem) callShard(t *testing.T, row string, request *pb.Request) {
	_, err := s.newRouter(t).CallRow(t.Context(), []byte(row), request)
	require.NoError(t, err)
}

func (s testSystem) setEvents(t *testing.T, rows ...string) {
	s.writeCells(t, func(transaction client.ReadWriter) {
		for _, row := range rows {
			transaction.Set(client.Key{Table: "events", Row: row, Column: "e"}, nil)
		}
	})
}

// restoreAndCountRuns restores a backup of s, and returns the runs of o for rows once it has caught up.
func (s testSystem) restoreAndCountRuns(t *testing.T, o observer.Observer, rows ...string) (runCounts []int64) {
	directory, _ := s.writeBackup(t)
	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory)
	target.runObservers(t, o)
	for _, row := range rows {
		counter, err := target.takeSnapshot(t).Sum(t.Context(), client.Key{Table: "runs", Row: row, Column: o.Name})
		require.NoError(t, err)
		runCounts = append(runCounts, counter.GetValue(0))
	}
	return runCounts
}

func TestRestoreAfterUnfinishedRemovalProcessesEveryRow(t *testing.T) {
	t.Parallel()
	for name, hasTimestamp := range map[string]bool{"current": true, "data directory version 4": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, counter := startSystem(t, clustertest.Options{}), newCountingObserver("counter", false)
			counter.Backfill = true
			require.NoError(t, source.client.Split(t.Context(), "events", "m"))
			source.setEvents(t, "a", "z")
			firstTimestamp := uint64(source.takeSnapshot(t).Timestamp())
			source.runObservers(t, counter)
			removal := &pb.RemoveObserverCommand{Observer: counter.Name, Timestamp: uint64(source.takeSnapshot(t).Timestamp())}
			if !hasTimestamp {
				removal.Timestamp = 0
				require.NoError(t, source.newRouter(t).CallSpan(t.Context(), nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: removal}}, nil))
				for _, row := range []string{"events:a", "events:z"} {
					source.callShard(t, row, &pb.Request{Body: &pb.Request_Observe{Observe: &pb.ObservedColumn{
						Observer: counter.Name, TablePrefix: []byte("events:"), Column: []byte("e"), BackfillTimestamp: firstTimestamp,
					}}})
				}
			}
			source.setEvents(t, "a", "z")
			source.callShard(t, "events:z", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: removal}})
			require.Equal(t, []int64{2, 2}, source.restoreAndCountRuns(t, counter, "a", "z"))
		})
	}
}

// Only the left shard has the first registration when its row runs. The backlog limit
// keeps the backfill of the right one unfinished.
func TestRestoreOfRetriedRegistrationRunsEachRowOnce(t *testing.T) {
	t.Parallel()
	source, counter := startSystem(t, clustertest.Options{MaxBacklog: 4}), newCountingObserver("counter", false)
	counter.Backfill = true
	require.NoError(t, source.client.Split(t.Context(), "events", "m"))
	source.setEvents(t, "a", "x", "y", "z")
	timestamp := uint64(source.takeSnapshot(t).Timestamp())
	source.callShard(t, "events:a", &pb.Request{Body: &pb.Request_Observe{Observe: &pb.ObservedColumn{
		Observer: counter.Name, TablePrefix: []byte("events:"), Column: []byte("e"), BackfillTimestamp: timestamp, RegistrationTimestamp: timestamp, BackfillRow: []byte("events:"),
	}}})
	source.writeCells(t, func(transaction client.ReadWriter) {
		require.NoError(t, counter.Observe(t.Context(), transaction, []string{"a"}))
		transaction.Set(client.Key{Table: "events", Row: "a", Column: "\xff" + counter.Name}, binary.BigEndian.AppendUint64(nil, uint64(transaction.StartTimestamp())))
	})
	require.NoError(t, observer.Register(t.Context(), source.client, counter))
	require.Equal(t, []int64{1, 1}, source.restoreAndCountRuns(t, counter, "a", "z"))
}

func TestRestoreKeepsObserverNameThatIsNotUTF8(t *testing.T) {
	t.Parallel()
	source, counter := startSystem(t, clustertest.Options{}), newCountingObserver(("x" + strings.Repeat("ü", 20))[:32], false)
	require.NoError(t, observer.Register(t.Context(), source.client, counter))
	source.setEvents(t, "a")
	require.Equal(t, []int64{1}, source.restoreAndCountRuns(t, counter, "a"))
}

// The ack of "removed" is from an earlier registration, and that row has changed since.
func TestAddingBackfillAfterRestoreRunsOnlyUnprocessedRows(t *testing.T) {
	t.Parallel()
	source, counter := startSystem(t, clustertest.Options{}), newCountingObserver("counter", false)
	for _, row := range []string{"removed", "processed"} {
		require.NoError(t, observer.Unregister(t.Context(), source.client, counter))
		source.setEvents(t, "removed")
		require.NoError(t, observer.Register(t.Context(), source.client, counter))
		source.setEvents(t, row)
		source.runObservers(t, counter)
	}
	counter.Backfill = true
	require.Equal(t, []int64{2, 1}, source.restoreAndCountRuns(t, counter, "removed", "processed"))
}

// The removal drops the notification of "a" before any chunk has it.
func TestBackupFailsIfObserverIsRegisteredAgainWithoutBackfill(t *testing.T) {
	t.Parallel()
	source, counter := startSystem(t, clustertest.Options{}), newCountingObserver("counter", false)
	require.NoError(t, observer.Register(t.Context(), source.client, counter))
	source.setEvents(t, "a")
	replaceObserver := sync.OnceFunc(func() {
		require.NoError(t, observer.Unregister(t.Context(), source.client, counter))
		require.NoError(t, observer.Register(t.Context(), source.client, counter))
	})
	proxy := source.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		replaceObserver()
		forward.ServeHTTP(response, request)
	})
	directory := t.TempDir()
	result := proxy.runCommand(t, "backup", "--output-dir", directory).requireExitCode(t, exitFailure)
	require.Contains(t, result.stderr, "removed and registered again")
	source.requireSuccess(t, "backup", "--resume", "--output-dir", directory)
}

// A worker could run such a notification before its registration, whose backfill then repeats the run.
func TestRestoreDropsNotificationsOfUnregisteredObservers(t *testing.T) {
	t.Parallel()
	source, counter := startSystem(t, clustertest.Options{}), newCountingObserver("counter", false)
	require.NoError(t, source.client.Split(t.Context(), "events", "m"))
	require.NoError(t, observer.Register(t.Context(), source.client, counter))
	source.setEvents(t, "a")
	removal := &pb.RemoveObserverCommand{Observer: counter.Name, Timestamp: uint64(source.takeSnapshot(t).Timestamp())}
	source.callShard(t, "events:z", &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: removal}})
	require.Contains(t, source.requireSuccess(t, "scan", "events", "--kind", "notifications").stdout, counter.Name)

	directory, _ := source.writeBackup(t)
	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory)
	require.Empty(t, target.requireSuccess(t, "scan", "events", "--kind", "notifications").stdout)
}
