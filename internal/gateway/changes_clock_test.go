package gateway

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

// The clocks of the client and of the store are right. That of the coordinator is corrected before the feed is read.
func TestFeedSinceTimeHasLaterPageAfterBackwardClockStep(t *testing.T) {
	for name, history := range map[string]struct{ initialError, laterError, delay time.Duration }{
		"right clock":                  {delay: time.Second},
		"timestamps wait for clock":    {laterError: -10 * time.Second, delay: time.Second},
		"timestamps follow late clock": {laterError: -10 * time.Second, delay: 20 * time.Second},
		"clock is late from the start": {initialError: -10 * time.Second, laterError: -10 * time.Second, delay: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var clockError atomic.Int64
				clockError.Store(int64(history.initialError))
				f := &rollbackFixture{t: t, cluster: clustertest.Start(t, clustertest.Options{
					Network: new(memnet.Network), Clock: func() time.Time { return time.Now().Add(time.Duration(clockError.Load())) },
				})}
				f.restartService()
				startWorker(t, f.cluster)
				// indexPage returns a time that precedes the commits of url by 1 s, and follows all earlier ones.
				indexPage := func(url string, delay time.Duration) string {
					time.Sleep(delay)
					sinceTime := time.Now().UTC().Format(time.RFC3339Nano)
					time.Sleep(time.Second)
					f.ingestLink(url, "")
					f.requireAccepted("POST /v1/wait")
					return sinceTime
				}
				indexPage("http://before.com/", time.Second)
				time.Sleep(2 * time.Second)
				clockError.Store(int64(history.laterError))
				duringTime := indexPage("http://during.com/", history.delay)
				clockError.Store(0)
				afterTime := indexPage("http://after.com/", 3*time.Second)
				f.restartCoordinator()
				f.restartService()

				batch := f.requireAccepted("GET /v1/changes?since_time=%s&until=now", duringTime)
				require.Contains(t, batch, "http://during.com/")
				require.NotContains(t, batch, "http://before.com/")
				earlierBatch := f.requireAccepted("GET /v1/changes?since=%s&until_time=%s", findToken(t, batch, "since"), duringTime)
				require.Equal(t, findToken(t, batch, "since"), findToken(t, earlierBatch, "checkpoint"))
				batch = f.requireAccepted("GET /v1/changes?since_time=%s&until=now", afterTime)
				require.Contains(t, batch, "http://after.com/")
				require.NotContains(t, batch, "http://during.com/")
			})
		})
	}
}
