package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// since_time counts on the clock of the coordinators; see "Undetectable cases" in docs/reference/limits.md.
func TestFeedSinceTimeLessClockErrorHasLaterPage(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		startWorker(t, f.cluster)
		stepClock := func(step time.Duration) {
			f.stepClock(step)
			f.allocateToken()
			// The oracle's ceiling and the watermark follow the clock in this virtual time.
			time.Sleep(5 * time.Second)
		}
		// readFeed ingests url 1 s after sinceTime, while the oracle's clock is wrong by clockError.
		readFeed := func(url string, clockError time.Duration) string {
			stepClock(time.Minute)
			sinceTime := f.allocateToken().Timestamp().Time().Add(time.Second)
			stepClock(2*time.Second + clockError)
			f.ingestLink(url, "")
			f.requireAccepted("POST /v1/wait?skip_ranking_views=true")
			stepClock(time.Second - clockError)
			correctedTime := sinceTime.Add(clockError).UTC().Format(time.RFC3339Nano)
			return f.requireAccepted("GET /v1/changes?since_time=%s&until=now", correctedTime)
		}
		require.Contains(t, readFeed("http://a.com/", 0), "http://a.com/")
		require.Contains(t, readFeed("http://b.com/", -10*time.Second), "http://b.com/")
	})
}

// Otherwise adjacent time windows overlap.
func TestFeedTimeKeepsItsTokenWhileClockFallsBehind(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var clockLag atomic.Int64
		f := &rollbackFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{
			Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(-time.Duration(clockLag.Load())) },
		})}
		f.restartService()
		time.Sleep(time.Second)
		clockLag.Store(int64(2 * time.Second))
		time.Sleep(20 * time.Second)
		sinceTime := time.Now().UTC().Format(time.RFC3339Nano)
		time.Sleep(5 * time.Second)
		first := findToken(t, f.requireAccepted("GET /v1/changes?since_time=%s&until=now", sinceTime), "since")
		clockLag.Store(int64(8 * time.Second))
		time.Sleep(20 * time.Second)
		require.Equal(t, first, findToken(t, f.requireAccepted("GET /v1/changes?since_time=%s&until=now", sinceTime), "since"))
	})
}
