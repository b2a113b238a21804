package gateway

import (
	"context"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// runTakedownTest runs block and expire against a page, while the function that delayViews returns has not been called.
func runTakedownTest(t *testing.T, delayViews func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, stopWorker func()) (endDelay func())) {
	for name, parameters := range map[string]url.Values{"block": {"domain": {"a.com"}}, "expire": {"not_seen_since": {"1990-01-01T00:00:00Z"}}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
				clusterClient, _ := openTestIndex(t, cluster)
				stopWorker := startWorker(t, cluster)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				s := startService(ctx, t, clusterClient)
				indexOldPage(ctx, t, s)
				endDelay := delayViews(ctx, t, cluster, stopWorker)
				handle, result := map[string]func(context.Context, *request) (any, error){
					"block": s.jobs.handleBlock, "expire": s.jobs.handleExpire,
				}[name], make(chan error, 1)
				go func() {
					_, err := handle(ctx, &request{parameters: parameters})
					result <- err
				}()
				time.Sleep(20 * time.Second)
				require.Empty(t, result, "the command has returned before all views show its change")
				endDelay()
				require.NoError(t, <-result)

				_, err := cluster.NewClient().View(ctx, 0, func(reader client.Reader) error {
					counts, err := linkindex.CountInlinks(ctx, reader, []string{targetURL})
					require.Equal(t, []int64{0}, counts)
					return err
				})
				require.NoError(t, err)
			})
		})
	}
}

func TestTakedownWaitsForRankingViews(t *testing.T) {
	runTakedownTest(t, func(_ context.Context, t *testing.T, cluster *clustertest.Cluster, stopWorker func()) func() {
		stopWorker()
		clusterClient, index := openTestIndex(t, cluster)
		startInBackground(t, func(ctx context.Context) error {
			return observer.Run(ctx, clusterClient, observer.Options{Logger: slog.New(slog.DiscardHandler)}, index.Observer())
		})
		return func() { startWorker(t, cluster) }
	})
}

func TestTakedownWaitsForLockOfOtherTableInShardOfView(t *testing.T) {
	runTakedownTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, _ func()) func() {
		lockContext, abandonLock := context.WithCancel(ctx)
		// The table shares a shard with the cluster members.
		holdUndecidedLock(lockContext, t, cluster, client.Key{Table: "cn", Row: "a", Column: "c"})
		return abandonLock
	})
}

// A query that follows redirects first reads the schema version, so that shard selects its timestamp.
func TestTakedownWaitsForLockInShardOfSchemaVersion(t *testing.T) {
	runTakedownTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, _ func()) func() {
		lockKey, clusterClient := client.Key{Table: "jobs", Row: "a", Column: "c"}, cluster.NewClient()
		require.NoError(t, clusterClient.Split(ctx, lockKey.Table, ""))
		require.NoError(t, clusterClient.Split(ctx, linkindex.MetadataTable, "suffix_list"))
		lockContext, abandonLock := context.WithCancel(ctx)
		holdUndecidedLock(lockContext, t, cluster, lockKey)
		return abandonLock
	})
}

// The unavailable shard has a lock from before the takedown, and none of the rows that the takedown writes.
func TestTakedownFailsWhileShardOfViewIsUnavailable(t *testing.T) {
	runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, s *service) {
		lockContext, abandonLock := context.WithCancel(ctx)
		defer abandonLock()
		holdUndecidedLock(lockContext, t, cluster, lockedViewKey)
		cluster.StoreNodes[0].Stop()
		time.Sleep(time.Second)
		takedown, err := s.cluster.AllocateTimestamp(ctx)
		require.NoError(t, err)
		require.ErrorIs(t, s.raiseFloor(ctx, takedown), client.ErrUnavailable)

		cluster.StoreNodes[0].Start()
		_, err = readCell(ctx, s, lockedViewKey)
		require.NoError(t, err, "a default query waits for the lock")

		result := make(chan error, 1)
		go func() { result <- s.raiseFloor(ctx, takedown) }()
		time.Sleep(10 * time.Second)
		require.Empty(t, result, "the repeated takedown has returned before the lock has ended")
		abandonLock()
		require.NoError(t, <-result)
		timestamp, err := readCell(ctx, startService(ctx, t, cluster.NewClient()), lockedViewKey)
		require.NoError(t, err)
		require.GreaterOrEqual(t, timestamp, takedown)
	})
}

// Failure: a wait has raised the floor of the gateway, so the takedown tells no shard to raise its view floor.
func TestTakedownAfterWaitRaisesViewFloor(t *testing.T) {
	runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, s *service) {
		time.Sleep(time.Second)
		takedown, err := s.cluster.AllocateTimestamp(ctx)
		require.NoError(t, err)
		time.Sleep(time.Second)
		marks := s.watermarks.Load()
		require.NoError(t, s.advanceVisibleTimestamp(ctx, marks))
		require.Greater(t, marks.floor.Load(), takedown)

		require.NoError(t, s.raiseFloor(ctx, takedown))
		router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
		require.NoError(t, err)
		defer router.Close()
		row := rowcodec.EncodeRowKey(lockedViewKey.Table, lockedViewKey.Row)
		read := &pb.ReadRequest{MinTimestamp: 1, Keys: []*pb.Cell{{Row: row, Column: []byte(lockedViewKey.Column)}}}
		response, err := router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Read{Read: read}})
		require.NoError(t, err)
		require.GreaterOrEqual(t, client.Timestamp(response.Read.ViewFloor), takedown)
	})
}
