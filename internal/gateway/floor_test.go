package gateway

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// lockedKey is in a shard without pages, so its lock does not stop indexing.
var lockedKey = client.Key{Table: "a", Row: "a", Column: "c"}

func runFloorTest(t *testing.T, test func(context.Context, *testing.T, *clustertest.Cluster, *service)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		clusterClient, _ := openTestIndex(t, cluster)
		startWorker(t, cluster)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		test(ctx, t, cluster, startService(ctx, t, clusterClient))
	})
}

// readLockedKey returns the snapshot of a default query of lockedKey.
func readLockedKey(ctx context.Context, s *service) (client.Timestamp, error) {
	return readCell(ctx, s, lockedKey)
}

func readCell(ctx context.Context, s *service, key client.Key) (client.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	snapshot, err := s.readViews(ctx, api.ReadOptions{}, func(reader client.Reader) error {
		_, err := reader.Get(ctx, key)
		return err
	})
	return snapshot.Token.Timestamp(), err
}

func blockDomain(ctx context.Context, t *testing.T, s *service) {
	_, err := s.jobs.handleBlock(ctx, &request{parameters: url.Values{"domain": {"spam.com"}}})
	require.NoError(t, err)
}

func indexOldPage(ctx context.Context, t *testing.T, s *service) {
	_, err := s.index.WritePages(ctx, newLinkingVersions(t, "http://a.com/", time.Unix(1, 0)))
	require.NoError(t, err)
	_, err = s.handleWait(ctx, &request{})
	require.NoError(t, err)
}

func TestRestartedGatewayReadsAtOrAboveSnapshotOfWait(t *testing.T) {
	runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, s *service) {
		response, err := s.handleWait(ctx, &request{})
		require.NoError(t, err)
		holdUndecidedLock(ctx, t, cluster, lockedKey)
		blockDomain(ctx, t, s)
		through := s.cluster.GetTimeline().NewToken(response.(api.WaitResponse).Processed)
		response, err = (&route{handle: (*service).handleWait}).callHandler(ctx, s, &request{parameters: url.Values{"through": {through.String()}}})
		require.NoError(t, err)

		timestamp, err := readLockedKey(ctx, startService(ctx, t, cluster.NewClient()))
		require.NoError(t, err)
		require.GreaterOrEqual(t, timestamp, response.(api.WaitResponse).Token.Timestamp())
	})
}

func TestExpiryRaisesFloorOnlyToItsDeletions(t *testing.T) {
	runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, s *service) {
		expirePages := func() []string {
			parameters := url.Values{"not_seen_since": {"1990-01-01T00:00:00Z"}}
			response, err := s.jobs.handleExpire(ctx, &request{parameters: parameters})
			require.NoError(t, err)
			return response.(api.ExpireResponse).Expired
		}
		indexOldPage(ctx, t, s)

		// The gateway's step is the retry of one whose response was lost.
		result, err := s.index.ExpirePages(ctx, linkindex.Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
		require.NoError(t, err)
		require.Len(t, result.ExpiredURLs, 1)
		holdUndecidedLock(ctx, t, cluster, lockedKey)
		time.Sleep(time.Second)
		require.Empty(t, expirePages())
		_, err = readLockedKey(ctx, s)
		require.NoError(t, err)

		snapshot, err := s.cluster.NewSnapshotAt(ctx, s.watermarks.Load().floor.Load())
		require.NoError(t, err)
		counts, err := linkindex.CountInlinks(ctx, snapshot, []string{targetURL})
		require.NoError(t, err)
		require.Equal(t, []int64{0}, counts)
	})
}

// lockedViewKey is in a table that queries read, and its lock does not stop indexing.
var lockedViewKey = client.Key{Table: "cm", Row: "a", Column: "c"}

func TestDefaultQueryWaitsForNoLockThatIsOlderThanBlock(t *testing.T) {
	for name, parameters := range map[string]url.Values{
		"block": {"domain": {"a.com"}}, "unblock": {"domain": {"spam.com"}}, "expire": {"not_seen_since": {"1990-01-01T00:00:00Z"}},
	} {
		t.Run(name, func(t *testing.T) {
			runFloorTest(t, func(ctx context.Context, t *testing.T, cluster *clustertest.Cluster, s *service) {
				indexOldPage(ctx, t, s)
				blockDomain(ctx, t, s)
				lockContext, abandonLock := context.WithCancel(ctx)
				defer abandonLock()
				holdUndecidedLock(lockContext, t, cluster, lockedViewKey)
				handle := map[string]func(context.Context, *request) (any, error){
					"block": s.jobs.handleBlock, "unblock": s.jobs.handleUnblock, "expire": s.jobs.handleExpire,
				}[name]
				result := make(chan error, 1)
				go func() {
					_, err := handle(ctx, &request{parameters: parameters})
					result <- err
				}()
				time.Sleep(20 * time.Second)
				staleTimestamp, err := readCell(ctx, s, lockedViewKey)
				require.NoError(t, err)
				require.Empty(t, result, "the command has returned before default queries show its change")

				abandonLock()
				require.NoError(t, <-result)
				require.Greater(t, s.watermarks.Load().floor.Load(), staleTimestamp)
			})
		})
	}
}
