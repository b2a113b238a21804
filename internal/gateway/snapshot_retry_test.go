package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/api"
)

// Failure: a query that named no snapshot gets 410, because it stalled for one retention period.
func TestQueryMovesToALaterSnapshotUnlessItNamedOne(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const retention = time.Second
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), Retention: retention})
		s := &service{}
		s.cluster, s.index = openTestIndex(t, cluster)
		s.watermarks.Store(&watermarks{})
		runStalledQuery := func(options api.ReadOptions) error {
			wasCollected := false
			_, err := s.readViews(t.Context(), options, func(reader client.Reader) error {
				key := client.Key{Table: "stalled", Row: "row", Column: "c"}
				_, err := reader.Get(t.Context(), key)
				if err == nil && !wasCollected {
					time.Sleep(10 * retention)
					_, err = reader.Get(t.Context(), key)
					wasCollected = errors.Is(err, client.ErrSnapshotTooOld)
					require.True(t, wasCollected, "%v", err)
				}
				return err
			})
			return err
		}
		require.NoError(t, runStalledQuery(api.ReadOptions{}))
		require.NoError(t, runStalledQuery(api.ReadOptions{Fresh: true}))
		now, err := s.cluster.AllocateTimestamp(t.Context())
		require.NoError(t, err)
		require.ErrorIs(t, runStalledQuery(api.ReadOptions{Exact: s.cluster.GetTimeline().NewToken(now)}), client.ErrSnapshotTooOld)
	})
}
