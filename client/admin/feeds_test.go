package admin_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// collectionDelay exceeds the retention, and the time in which a new leader raises no fence.
const collectionDelay = 20 * time.Second

type feedFixture struct {
	*admin.Client
	t           *testing.T
	cluster     *clustertest.Cluster
	connection  *client.Client
	clockOffset atomic.Int64
}

func runWithFeedFixture(t *testing.T, test func(*testing.T, *feedFixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := &feedFixture{t: t}
		f.cluster = clustertest.Start(t, clustertest.Options{
			Network: new(memnet.Network), Retention: 2 * time.Second, Clock: func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) },
		})
		f.connection = f.cluster.NewClient()
		f.Client = admin.New(f.connection)
		test(t, f)
	})
}

func (f *feedFixture) createFeed(name string, maxLag time.Duration) admin.Feed {
	feed, err := f.CreateFeed(f.t.Context(), name, maxLag)
	require.NoError(f.t, err)
	return feed
}

func (f *feedFixture) newCheckpoint() client.Token {
	snapshot, err := f.connection.NewCheckpoint(f.t.Context())
	require.NoError(f.t, err)
	return snapshot.Token()
}

func (f *feedFixture) readAt(token client.Token) error {
	snapshot, err := f.connection.OpenSnapshot(f.t.Context(), token)
	if err == nil {
		_, err = snapshot.Get(f.t.Context(), client.Key{Table: "t", Row: "row", Column: "c"})
	}
	return err
}

func TestFeedHoldsSafePointThroughPowerLossUntilAcknowledged(t *testing.T) {
	runWithFeedFixture(t, func(t *testing.T, f *feedFixture) {
		first := f.createFeed("search", 0).Checkpoint
		coordinator := f.cluster.CoordinatorNodes[0]
		coordinator.CutPower(rand.New(rand.NewPCG(1, 1)))
		coordinator.Start()
		time.Sleep(2 * collectionDelay)
		require.NoError(t, f.readAt(first))

		second := f.newCheckpoint()
		time.Sleep(collectionDelay)
		for _, checkpoint := range []client.Token{second, first} {
			feed, err := f.AcknowledgeFeed(t.Context(), "search", checkpoint)
			require.NoError(t, err)
			require.Equal(t, second, feed.Checkpoint)
			require.InDelta(t, collectionDelay.Milliseconds(), feed.LagMilliseconds, 3000)
		}
		require.Equal(t, second, f.createFeed("search", 0).Checkpoint)
		time.Sleep(collectionDelay)
		require.ErrorIs(t, f.readAt(first), client.ErrSnapshotTooOld)
		require.NoError(t, f.readAt(second))

		remaining, err := f.DeleteFeed(t.Context(), "search")
		require.NoError(t, err)
		require.Empty(t, remaining)
		time.Sleep(collectionDelay)
		require.ErrorIs(t, f.readAt(second), client.ErrSnapshotTooOld)
		_, err = f.AcknowledgeFeed(t.Context(), "search", f.newCheckpoint())
		require.ErrorIs(t, err, admin.ErrFeedNotFound)
	})
}

func TestFeedExpiresByElapsedTimeAndIsNotRevived(t *testing.T) {
	runWithFeedFixture(t, func(t *testing.T, f *feedFixture) {
		checkpoint := f.createFeed("search", 2*collectionDelay).Checkpoint
		f.clockOffset.Store(int64(time.Hour))
		time.Sleep(collectionDelay)
		require.Equal(t, 2*collectionDelay.Milliseconds(), f.createFeed("search", 0).MaxLagMilliseconds)
		require.NoError(t, f.readAt(checkpoint))

		time.Sleep(2 * collectionDelay)
		require.ErrorIs(t, f.readAt(checkpoint), client.ErrSnapshotTooOld)
		_, err := f.AcknowledgeFeed(t.Context(), "search", f.newCheckpoint())
		require.ErrorIs(t, err, admin.ErrFeedExpired)
		_, err = f.CreateFeed(t.Context(), "search", time.Hour)
		require.ErrorIs(t, err, admin.ErrFeedExpired)
		require.ErrorContains(t, err, "max_lag")
	})
}

func TestFeedCountIsLimited(t *testing.T) {
	runWithFeedFixture(t, func(t *testing.T, f *feedFixture) {
		for index := range 64 {
			f.createFeed(fmt.Sprint("feed-", index), 0)
		}
		_, err := f.CreateFeed(t.Context(), "surplus", 0)
		require.ErrorIs(t, err, admin.ErrInvalidFeed)
		f.createFeed("feed-7", time.Hour)
	})
}
