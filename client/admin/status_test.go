package admin

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledProbesDoNotKeepLaterOnesFromStarting(t *testing.T) {
	const probeCount = 2*shardStatusParallelism + 1
	lastProbeStarted := make(chan struct{})
	var finishedCount atomic.Int64
	runProbes(probeCount, func(index int) {
		if index == probeCount-1 {
			close(lastProbeStarted)
		}
		<-lastProbeStarted
		finishedCount.Add(1)
	})
	require.EqualValues(t, probeCount, finishedCount.Load())
}
