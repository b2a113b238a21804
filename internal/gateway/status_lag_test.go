package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

func TestLagIsLowerBoundWhileTimestampsAreAheadOfTheClock(t *testing.T) {
	var offset atomic.Int64
	cluster := clustertest.Start(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }})
	startWorker(t, cluster)
	gateway := startGateway(t, cluster, defaultIngestLimits)
	gateway.indexLines(sampleLines...)
	for _, step := range []time.Duration{0, -time.Hour} {
		offset.Store(int64(step))
		waitUntil(t, func() bool {
			status, err := gateway.GetStatus(t.Context())
			require.NoError(t, err)
			return status.Index != nil && status.Index.IsLagLowerBound == (step < 0) && status.Index.LagMilliseconds >= 0
		})
	}
}
